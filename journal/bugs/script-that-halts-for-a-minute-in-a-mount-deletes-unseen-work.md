# A script that halts for a minute in a mount deletes unseen work

**Found by.** The model that fixed [shorter halts](save-that-halts-for-long-in-a-mount-deletes-unseen-work.md).

**How it showed.** Over a minute came between two steps of a save, or it began by removing more than 65 files. A colleague's unseen version was then only in the history.

**Cause.** The mount forgot a removal after a minute, or an hour within one process, and kept only the last of them.

**Fix.** A removal of an unseen version is remembered until a file comes to its path. Those beyond the list's 64 get a row each in the spool. A move is followed for as long as it is in the list,
if an earlier version had been read. After the old bound, the new file is a document of its own, so it takes over no history and no link.

**Cost.** A version that was removed on purpose, unseen, comes back once when its name is used again, unless compaction has freed it. One more kind of row in the spool.

**Later.** [A further fix](mount-deletes-a-colleagues-unseen-version.md) covers files that were never read, `mv f old; rm old`, and moves of over 64 files.

**Tests.** [The case of this name](../../tests/cases/mount/script-that-halts-for-a-minute-in-a-mount-deletes-unseen-work.py), and [`late-rewrites-in-a-mount-keep-unseen-work`](../../tests/cases/mount/late-rewrites-in-a-mount-keep-unseen-work.py).
