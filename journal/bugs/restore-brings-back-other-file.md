# `restore` of a deleted file brought back other text

**Found by.** The tester of vaults and links and the tester of folders and the tester of load, models.

**How it showed.** It exited 0 with the text of a discarded conflict copy, or of a file that once had the name.
`history` was not newest first after a conflict.

**Cause.** It took the first version that was no deletion, in an order by the length of each line of edits, under any
name.

**Fix.** It takes the version that was the last to leave that path. `history` sorts by time, with each version before
its parents.

**Cost.** `history` always reads the whole catalogue, to find the documents that a file came from.

**Tests.** The cases `restore-brings-back-other-file`, `restore-brings-back-another-document`,
`restore-brings-back-discarded-conflict-side`, `restore-brings-back-rejected-draft`. `tests/settling.rs` in the folder
crate.
