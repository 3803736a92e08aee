# ignored-databases-log-is-sent-once-alone

**Found by.** The tester who tried to break the fixes for databases, a model.

**How it showed.** The log of an ignored database is published once that database is moved away. Ana ignores
`sources.db`. Its log holds a row, and is kept back with it. She then moves the database out of the folder, to be safe,
and overlooks the log.

**Cause.** A log was ignored with its database only while that could be found.

**Fix.** A file that is named like the log of an ignored path, and does not start like text, is ignored too.

**Cost.** A binary document named `NAME-journal`, `NAME-wal` or `NAME.wal` is left out if `NAME` is.

**Tests.** In `tests/cases`: `ignored-databases-log-is-sent-once-alone`.
