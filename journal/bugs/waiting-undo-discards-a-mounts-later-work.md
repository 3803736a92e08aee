# A waiting `deletions --undo` discarded a mount's later work

**Found by.** The tester of the clients, a model.

**How it showed.** The command waited behind a download. It then discarded 25 files that had been overwritten since, and were never saved.

**Cause.** The mount settled whatever it held when the folder had finished.

**Fix.** The mount's holds are noted before any wait, each with its count of changes, and only those are settled. The page's digest covers them.

**Cost.** None.

**Test.** [`waiting-undo-discards-a-mounts-later-work`](../../tests/cases/mount/waiting-undo-discards-a-mounts-later-work.py).
