# An edit after a swap in a mount makes a false conflict

**Found by.** A tester, a model.

**How it shows.** Two folders with unread files swap names. Before that is saved, one file gets a line appended, or is removed. Its old bytes stay as a conflict copy at its old path.

**Cause.** A file that is moved to a path spares the unseen version that was there. `release_versions_that_moved` ends that only for a version that lies elsewhere unchanged.

**Open.** No fix was tried. An edit in place would have to count as keeping the version, and an overwrite must not.

**Test.** [`edit-after-a-swap-in-a-mount-makes-a-false-conflict`](../../tests/cases/edit-after-a-swap-in-a-mount-makes-a-false-conflict.py).
