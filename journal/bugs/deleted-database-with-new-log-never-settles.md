# deleted-database-with-new-log-never-settles

**Found by.** The tester who tried to break the fixes for databases, a model.

**How it showed.** A database that is deleted beside an unsaved log stays queued for ever, with no cause. Ben's program
leaves a row in `leads.db-wal`. Before he syncs he deletes `leads.db`, as a file manager would, and overlooks the log.
Every `sync` then exits 75 with "2 changes not saved yet". Nothing is listed as waiting or skipped, the deletion never
goes out, and Ana's later version never comes back to its name.

**Cause.** The log waited for its database's deletion. The deletion waited for the log, which by its name might replace
it.

**Fix.** A deletion does not wait for the file's own log. The log is saved after it, as a plain file.

**Cost.** None.

**Tests.** In `tests/cases`: `deleted-database-with-new-log-never-settles`. In `crates/folder/src/tests/databases.rs`:
`a_log_that_outlives_its_database_is_saved_in_the_same_pass`.
