# restore-at-omits-freed-file

**Found by.** A lead from a tester, reproduced by a fixer. Both are models.

**How it showed.** `restore FOLDER --at` exited 0 without a file that had been deleted since, and whose history was
freed.

**Cause.** Only a deletion is left of such a file, and that has no path to be found in the folder by.

**Fix.** The hashes of its former places say whether it lay there. If so, or if this device joined too late to know, the
rest is restored and the command exits 1.

**Cost.** A time past the history period may be refused for a file that did not exist yet. The file cannot be named.

**Tests.** The case of this name.
