# Watched blobs held up `sync` and leaving

**Found by.** A tester, a model, that killed a mover and then used it as usual. Both were regressions from [keeping a sole store's blobs for 16 minutes](deletion-with-no-answer-lands-after-a-restore.md).

**How it showed.** For 16 minutes after the revocation was done:

- Each `sync` waited out the staleness bound of the only store for content only, which is a minute or more through rclone. With that store out, a `sync` of one note took 86 s. Before, both took 0.2 s.
- On a disk with 5 MiB left, `forget` and `travel` spoke of the only copy of some files, and asked for a `sync` that changed nothing.

**Cause.** Each run took every file in escrow for one whose deletion had just been sent. And a watched blob gets its other name by being written again, so with no room it kept the name that holds up leaving.

**Fix.** A file that is only watched is read at once. If all are, `sync` first asks whether the store for content only answers, and leaves them if not. A blob that finds no room under its other name is let go,
as it is when the escrow is full.

**Cost.** A full disk loses the longer watch. A store that takes over a lease to answer is looked at by `run`, `check` and `store restored`, but not by `sync`.

**Tests.** The cases `watched-blobs-make-sync-wait-for-a-drive` and `watched-blobs-keep-a-full-disk-from-leaving`.
