# exposure-omits-freed-file

**Found by.** A lead from a tester, reproduced by a fixer. Both are models.

**How it showed.** `exposure` left out a file that the lost device held, once it was deleted and its history freed.

**Cause.** Only named versions were counted, and titles go with their history.

**Fix.** Such files are counted, in the report and as `could_hold_unnamed`.

**Cost.** They cannot be named. A device that joined later counts all of them, wherever they lay and whenever they were
saved.

**Tests.** The case of this name.
