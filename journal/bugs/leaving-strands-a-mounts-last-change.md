# `forget` and `travel` stranded a mount's last change, or forgot the mount

**Found by.** The tester of the mount, a model.

**How it showed.** A change made while their question stood was left in the spool, with exit 0. A `travel` that failed left the space unmounted.

**Cause.** They checked only before the question, and `travel` unmounted for good.

**Fix.** After the answer they withdraw the mount, save, and refuse if anything is left. A withdrawal is a value in memory, so the mount is back within a second
of any failure.

**Cost.** Files that were open must be opened again if the command fails after that.

**Tests.** [`leaving-strands-a-mounts-last-change`](../../tests/cases/mount/leaving-strands-a-mounts-last-change.py),
[`failed-travel-forgets-the-mount`](../../tests/cases/travel/failed-travel-forgets-the-mount.py).
