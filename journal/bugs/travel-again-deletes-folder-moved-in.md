# travel-again-deletes-folder-moved-in

**Found by.** The tester of the client on a reporter's laptop, a model.

**How it showed.** After a first `travel` had left a swap file, its user moved a directory of interviews into the
folder. A second `travel --delete-unsynced` deleted the only copy with no `--force`, and exited 0.

**Cause.** cli/commands/travel.rs `has_files_since` looks only at files' times of change. Moving a directory changes
only the directory's.

**Fix.** A leftover records which directories it held, and any other that has changed since is later work. Times alone
would not do: a directory also changes when its user moves a file out, as `travel` tells them to.

**Cost.** The device file holds some 15 bytes for each directory of a leftover.

**Tests.** In `tests/cases`: `travel-again-deletes-folder-moved-in`.
