# restore-at-misses-renamed-file

**Found by.** A lead from a tester, reproduced by a fixer. Both are models.

**How it showed.** `restore FILE --at` said that nothing was there, if the file had been renamed since.

**Cause.** Only versions that had the path at that time were looked for.

**Fix.** If nothing had the path then, the file that has it now gets its content of that time, and keeps its name.

**Cost.** None. A renamed folder still has to be restored by its old name.

**Tests.** The case of this name.
