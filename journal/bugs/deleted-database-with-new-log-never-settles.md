# deleted-database-with-new-log-never-settles

**Found by.** The tester who tried to break the fixes for databases, a model.

**How it showed.** A database that is deleted beside an unsaved log stays queued for ever, with no cause. Ben's program
leaves a row in `leads.db-wal`. Before he syncs he deletes `leads.db`, as a file manager would, and overlooks the log.
Every `sync` then exits 75 with "2 changes not saved yet". Nothing is listed as waiting or skipped, the deletion never
goes out, and Ana's later version never comes back to its name.

**Cause.** database/mod.rs `unite`, LeftBehind: a changed log is Trouble::Changed for ever.

**Fix.** It is open. No fix has been tried.

**Tests.** In `tests/cases`: `deleted-database-with-new-log-never-settles`, which is expected to fail.
