# A failed read in a mount counted as seeing

**Found by.** The tester of the clients, a model.

**How it showed.** Offline, an editor failed to reload a colleague's version, and its next save replaced that.

**Cause.** The read was noted at the open.

**Fix.** For a version that is not all fetched, it is noted when bytes are handed out, and taken back if a later part fails.

**Cost.** Such an open drops the kernel's cache of the file.

**Test.** [`failed-read-in-a-mount-counts-as-seeing`](../../tests/cases/mount/failed-read-in-a-mount-counts-as-seeing.py).
