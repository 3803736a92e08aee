# A kill during a deletion published the emptied folders

**Found by.** The tester of folders, a model.

**How it showed.** Folders that a colleague had deleted came back, empty.

**Cause.** Recovery did not remove the folders that the job had emptied or made.

**Fix.** It prunes as the job would have. A folder that a running job is changing is never saved for being empty.

**Cost.** None.

**Tests.** In `tests/cases`: `kill-while-deleting-revives-folders`. In `crates/folder/src/tests`: `mishaps.rs`.
