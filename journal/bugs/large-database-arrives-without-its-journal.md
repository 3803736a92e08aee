# A database and its log were saved apart

**Found by.** The tester of folders, a model.

**How it showed.** A colleague got a half-written database without its journal, or lost saved rows when the
log's deletion went first. A spent journal waited for ever.

**Cause.** Each file had a case of its own. A hash job or a deletion's grace period put them in different
manifests.

**Fix.** A log rides in its database's case, and both are saved in one manifest or not at all. A spent log
counts as none. See [databases](../databases.md).

**Cost.** Each save of a database with a log reads both files.

**Tests.** In `tests/cases`: `large-database-arrives-without-its-journal`,
`database-log-deleted-before-its-database-is-saved`, `persistent-journal-waits-for-ever`. In
`crates/folder/src/tests`: `databases.rs`.
