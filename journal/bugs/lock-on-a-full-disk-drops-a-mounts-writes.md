# A full disk made a mount drop writes, and fail calls that took effect

**Found by.** The tester of other testers' leads, a model.

**How it showed.** After another program had filled the disk, `lock` exited 0 and left 0 of 2,000,000 bytes. A removal and a rename gave `EIO`, and were then
saved for everyone.

**Cause.** Closing ignored a failed flush. `remove` and `rename` changed the tree, and then returned the error of its record, which was tried again later.

**Fix.** The spool holds a reserve file, and gives it up when a record is refused. A change that has taken effect succeeds, and no further one begins until its
record is written. A typed `lock` first keeps every write, or fails and locks nothing. A sleep or a stop closes anyway, and `status` then says for a week that
writes may be missing.

**Cost.** 4 MiB of the disk for each space that has been mounted.

**Tests.** [`lock-on-a-full-disk-drops-a-mounts-writes`](../../tests/cases/travel/lock-on-a-full-disk-drops-a-mounts-writes.py),
[`failed-removal-in-mount-takes-effect`](../../tests/cases/mount/failed-removal-in-mount-takes-effect.py).
