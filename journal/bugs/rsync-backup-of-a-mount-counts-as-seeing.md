# A backup of a mount by rsync counted as seeing

**Found by.** A tester, a model.

**How it showed.** After `rsync -a` had read a colleague's version, `cp` replaced it with no conflict copy.

**Cause.** The list of programs that show nothing to their user lacked rsync.

**Fix.** It has rsync, rclone and more archivers.

**Cost.** Whoever takes a colleague's version out with one of those, and copies an edit back with another program, gets a conflict copy.

**Test.** [`rsync-backup-of-a-mount-counts-as-seeing`](../../tests/cases/mount/rsync-backup-of-a-mount-counts-as-seeing.py).
