# A save that halts for long in a mount deletes unseen work

**Found by.** The model that fixed [shorter halts](halting-save-in-a-mount-deletes-unseen-work.md).

**How it showed.** A `sync`, or 9 s, came between removing a file and writing it again. A colleague's unseen version is then only in the history.

**Cause.** The removal is saved as a deletion of what the path showed.

**Fix.** The spool remembers the last 64 files that were moved unseen, or removed by a program that knew only an older version. If a new file comes to such a path
within a minute, or within an hour from the same process, the unseen version comes back under a conflict copy's name. The new file keeps the history.

**Cost.** One new kind of row in the spool. Such a copy is a document of its own, so `status` lists no conflict. A file that is removed with no version read, or by Git, still goes for good.

**What was left.** [Longer halts, and more files](script-that-halts-for-a-minute-in-a-mount-deletes-unseen-work.md).

**Test.** [`save-that-halts-for-long-in-a-mount-deletes-unseen-work`](../../tests/cases/mount/save-that-halts-for-long-in-a-mount-deletes-unseen-work.py).
