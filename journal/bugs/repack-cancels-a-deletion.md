# A repack cancelled a deletion

**Found by.** The tester of load and the tester of folders, models.

**How it showed.** A file that was deleted between two syncs came back, because an admin had compacted meanwhile.

**Cause.** The folder took any superseded version for an edited one, and an edit beats a deletion.

**Fix.** It asks the engine whether the version still stands, which it does through repacks. `restore`, `undo` and the
flag for edits against deletions pass over repacks too.

**Cost.** None.

**Tests.** The cases `repack-cancels-a-deletion`, `repack-revives-deleted-file`. `tests/settling.rs` in the folder
crate.
