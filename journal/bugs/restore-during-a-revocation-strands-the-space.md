# restore-during-a-revocation-strands-the-space

**Found by.** The tester of the operator's tools, a model, by restoring the only store at one request of a revocation after another.

**How it showed.** The store said 503 for a second, and came back with a backup from before the revocation. `revoke` said `done`. Then nobody could save, `check --repair`
exited 75, and the kit found no trace of the space. In some runs the revoked device's `sync` exited 0. If the restore came a little later, all went on, but `recover`
exited 0 with no files.

**Cause.** `examine` in revocation/finish.rs deletes the old markers without asking whether the stores still have the new epoch's commit, grants and closing, or the
pickup that was deleted. It looks for a restore only at names that the move deleted, and one from before the first deletion shows none. With no marker and no commit, the
admin then takes its own epoch for abandoned, and puts nothing back.

**Fix.** On a sole store, `examine` asks for the newest commit before and after it deletes the markers. If that is gone it puts back the commit, the grants,
the logs and the archive. An old commit that is served again shows that the store went back, so the admin does not take its epoch for abandoned. It
also reads the ends of the logs back before `done`. The kit lacked the closing most likely for a gap in the admin's log, which is
[filled](restore-during-a-sync-hides-its-saves.md) now. The store was then restored at every second put and every third deletion of a revocation,
and the kit brought all files back each time.

**Cost.** About five more gets before each `done` on a sole store.

**Tests.** In `tests/cases`: `restore-during-a-revocation-strands-the-space` and `restore-during-a-move-empties-the-kit`.
