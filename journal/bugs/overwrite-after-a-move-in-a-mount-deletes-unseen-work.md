# An overwrite after a move in a mount deletes unseen work

**Found by.** A model, by reading, while it fixed [a false conflict](edit-after-a-swap-in-a-mount-makes-a-false-conflict.md).

**How it showed.** During a pause, a colleague's unseen version is moved aside for a new file. After a `status`, it is overwritten there. It is then only in the history.

**Cause.** The old path stops sparing a version that lies elsewhere. A removal there brought it back, and an overwrite did not.

**Fix.** An overwrite does too, while the move is not saved.

**Cost.** None.

**Test.** [The case of this name](../../tests/cases/mount/overwrite-after-a-move-in-a-mount-deletes-unseen-work.py).
