# A save that halts for long in a mount deletes unseen work

**Found by.** The model that fixed [shorter halts](halting-save-in-a-mount-deletes-unseen-work.md).

**How it showed.** A `sync`, or 9 s, came between removing a file and writing it again. A colleague's unseen version is then only in the history.

**Cause.** The removal is saved as a deletion of what the path showed.

**Open.** No fix was built. Sparing every unseen version would keep `rm` from removing an unread file. The mount would have to remember the deletion, and bring the version back at the rewrite.

**Test.** [`save-that-halts-for-long-in-a-mount-deletes-unseen-work`](../../tests/cases/save-that-halts-for-long-in-a-mount-deletes-unseen-work.py).
