# ignored-databases-log-is-sent-once-alone

**Found by.** The tester who tried to break the fixes for databases, a model.

**How it showed.** The log of an ignored database is published once that database is moved away. Ana ignores
`sources.db`. Its log holds a row, and is kept back with it. She then moves the database out of the folder, to be safe,
and overlooks the log.

**Cause.** `database_at` finds no database once the main file is gone, so nothing holds the log back.

**Fix.** It is open. No fix has been tried.

**Tests.** In `tests/cases`: `ignored-databases-log-is-sent-once-alone`, which is expected to fail.
