# Mapped writes were dropped by a full disk or a brief outage

**Found by.** The tester of clients and connectors, a model.

**How it showed.** 100 changed pages of a file of 20 MB filled 400 MB and were lost. So was one page in an outage of 5 s.

**Cause.** Each page waited for a copy of the whole file of its own, and the kernel drops a page whose write fails.

**Fix.** Pages [wait for nothing](closing-mount-drops-a-mapped-write.md), and a file is copied once. If the disk still refuses a page, `status` says so.

**Cost.** None.

**Tests.** [`mapped-writes-in-a-mount-fill-the-disk-and-are-lost`](../../tests/cases/mount/mapped-writes-in-a-mount-fill-the-disk-and-are-lost.py),
[`brief-outage-drops-a-mounts-mapped-write`](../../tests/cases/mount/brief-outage-drops-a-mounts-mapped-write.py),
[`mapped-write-outlasts-a-lock-offline`](../../tests/cases/travel/mapped-write-outlasts-a-lock-offline.py).
