# deleting-ignored-log-drops-everyones-rows

**Found by.** The tester who tried to break the fixes for databases, a model.

**How it showed.** Deleting an ignored log deletes it on every device, and its saved rows with it. Ana's program leaves
a row in `leads.db-wal`, and that is saved. Ben ignores `*-wal`, and clears away his copy of it.

**Cause.** Only a log with something in it was kept back by a rule, so its deletion was saved.

**Fix.** An ignored log that is deleted or emptied while its main file is unwritten counts as behind, and is fetched
again.

**Cost.** Such a log comes back. To be rid of it, open and close the database, or `evict` that.

**Tests.** In `tests/cases`: `deleting-ignored-log-drops-everyones-rows`. In `crates/folder/src/tests/databases.rs`:
`an_ignored_log_that_is_deleted_or_emptied_comes_back`.
