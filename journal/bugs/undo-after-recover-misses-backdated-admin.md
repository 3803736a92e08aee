# After `recover`, `undo` missed a stolen admin's backdated edit

**Found by.** A lead from a tester, reproduced by a fixer. Both are models.

**How it showed.** The thief edited a file with the clock set back, and changed a role. On a device that was recovered
afterwards, `undo` exited 0, named nothing and left the edit.

**Cause.** A newcomer takes the archive's date of first sight, and the thief's own archive gave that.

**Fix.** On a device that came after the loss, a lost admin's change that was "first seen" as it was made is in doubt,
like those that the device reads in the logs. Nothing can tell it from honest work, so it is named and not undone.

**Cost.** There `undo` may name all of that admin's files, and `--distrust-its-clock` takes them all back. A thief
with a changed program can still write any date into an archive. Run `undo` on an older device if there is one.

**Tests.** The case of this name.
