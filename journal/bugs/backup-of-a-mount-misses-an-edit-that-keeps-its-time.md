# A backup of a mount misses an edit that keeps the file's time

**Found by.** A tester, a model, with restic.

**Cause.** The mount gave the time of modification as the time of change.

**Fix.** Each change made here sets the time of change. A saved version has the end of the second in which it came, with a fraction from its id. The time of each look would have been simpler,
but then backups and Git would fetch every file again after each restart.

**Cost.** One more row is read for each `stat` of a new name. A version that has just come can be up to a second ahead of the clock.

**Test.** [The case of this name](../../tests/cases/mount/backup-of-a-mount-misses-an-edit-that-keeps-its-time.py).
