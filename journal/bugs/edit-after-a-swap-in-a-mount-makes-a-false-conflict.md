# An edit after a swap in a mount makes a false conflict

**Found by.** A tester, a model.

**How it showed.** Two folders with unread files swap names. Before that is saved, one file gets a line appended, or is removed. Its old bytes stay as a conflict copy at its old path.

**Cause.** A file that is moved to a path spares the unseen version that was there. `release_versions_that_moved` ends that only for a version that lies elsewhere unchanged.

**Fix.** A moved file keeps its version for as long as that is its origin. An edit leaves the origin alone, and an overwrite by a program that has not seen it does not. Such an overwrite
[brings the version back](overwrite-after-a-move-in-a-mount-deletes-unseen-work.md).

**Cost.** None. A file that is removed after the swap still stays as a copy, since that looks like the end of a save.

**Test.** [`edit-after-a-swap-in-a-mount-makes-a-false-conflict`](../../tests/cases/mount/edit-after-a-swap-in-a-mount-makes-a-false-conflict.py).
