# travel-again-deletes-folder-moved-in

**Found by.** The tester of the client on a reporter's laptop, a model.

**How it showed.** After a first `travel` had left a swap file, its user moved a directory of interviews into the
folder. A second `travel --delete-unsynced` deleted the only copy with no `--force`, and exited 0.

**Cause.** cli/commands/travel.rs `has_files_since` looks only at files' times of change. Moving a directory changes
only the directory's.

**Fix.** It is open.

**Tests.** In `tests/cases`: `travel-again-deletes-folder-moved-in`, which is expected to fail.
