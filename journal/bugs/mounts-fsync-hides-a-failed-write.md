# `fsync` succeeded after the disk had refused the bytes

**Found by.** The tester of the mount, a model.

**How it showed.** After a restart the file gave an I/O error.

**Cause.** The sync in the background dropped its error. Linux reports one once and marks the pages clean, so the program's own `fsync` passed.

**Fix.** After a failed sync, each block from since the last good one is written again, over a fresh hole, before any sync counts. If memory no longer has a
block, `fsync` of its file fails. `status` shows the failure while it lasts.

**Cost.** None without a fault.

**Tests.** [`mounts-fsync-hides-a-failed-write`](../../tests/cases/mount/mounts-fsync-hides-a-failed-write.py).
