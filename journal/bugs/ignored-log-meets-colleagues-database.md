# A colleague's database was put beside a log of this disk

**Found by.** The tester of folders, a model.

**How it showed.** With an ignored log, or on a read-only device, SQLite found the database malformed.

**Cause.** The guard left out ignored logs, and covered a fetch but not a file that is set aside.

**Fix.** One step is picked for all the files. An ignored log holds its database back, and a read-only device
sets both aside. A log that is left during the download stops it.

**Cost.** A database whose ignored log has something in it is not saved until a program closes it.

**Tests.** In `tests/cases`: `ignored-log-meets-colleagues-database`,
`read-only-device-puts-database-beside-wrong-log`. In `crates/folder/src/tests`: `databases.rs`.
