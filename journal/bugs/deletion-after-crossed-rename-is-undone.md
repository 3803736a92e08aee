# A deletion after crossing renames was undone

**Found by.** The tester of the core under load, a model, by slowing the link in [a like case](edit-after-crossed-rename-revives-old-text.md).

**How it showed.** Two people renamed one file differently. One deleted his before he had heard of the other's rename, and it came
back on every device under its own name. One that he renamed stayed under both names.

**Cause.** The job that gives the stray version a document of its own does not wait for the path's unsaved change. If it has not
entered the chain when the deletion is planned, 0.7 s later, the deletion supersedes only the stray, and the offshoot stays live.

**Fix.** That of the like case: the deletion waits for the parting's turn to end, and then supersedes the offshoot.

**Tests.** In `tests/cases`: `deletion-after-crossed-rename-is-undone`.
