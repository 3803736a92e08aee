# `rsync` into a mount deleted a colleague's unseen version

**Found by.** A tester, a model.

**How it showed.** `rsync -a copy Mount/` replaced an unseen edit with no conflict copy if the file was pinned, went by delta transfer, or had been read by an earlier backup. So did `tar x` after `tar c`.

**Cause.** Opening a cached file counted as reading it. And all runs of a backup program are one program, whose reading covered its own writes.

**Fix.** A version counts as read only once bytes of it are handed out. What a search or a backup reads is not recorded, so its writes go by what the user has seen.

**A wrong guess.** A second tester showed that [`tar r` then made a conflict](../../tests/cases/mount/appending-with-tar-in-a-mount-makes-a-conflict.py). Reading through a descriptor that writes too now covers that program's writes in place.

**What stays.** Git's reading still covers Git's writes. It replaces only what it has stored unless it is told otherwise, and each change of branch would else give a conflict copy of every file that a colleague had committed.

**Cost.** The first read of a new version always goes past the kernel's cache. Copying files out with `rsync`, editing them and copying them back gives a conflict copy of each that a colleague had saved and that no other program had read.

**Tests.** [`rsync-into-a-mount-deletes-a-colleagues-unseen-version`](../../tests/cases/mount/rsync-into-a-mount-deletes-a-colleagues-unseen-version.py).
