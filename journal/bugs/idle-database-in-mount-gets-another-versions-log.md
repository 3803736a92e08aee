# A mount parted databases from their logs

**Found by.** The tester of the mount, a model. The tester of leads showed three more ways.

**How it showed.** A colleague's version came to lie beside an idle program's log, and the corrupt mix was saved. A log's deletion was saved before its rows
were. `chmod` left a database without its log. A reader's empty log and index became documents.

**Cause.** Each file had a draft and a save of its own, and a database counted as open only while its log had bytes.

**Fix.** `tree/databases.rs` treats them as one. A change of one file gives all of them drafts, and they are saved in one knot with one bond, as in a folder. A
path keeps its version while that is open beside a log or an index. A program that begins a log gets its own version back at the path, or `EBUSY` if another is
in use there. Empty logs and indexes are never saved.

**Cost.** A colleague's version shows only once the last program has closed the database.

**Tests.** [`idle-database-in-mount-gets-another-versions-log`](../../tests/cases/mount/idle-database-in-mount-gets-another-versions-log.py),
[`idle-duckdb-in-mount-gets-another-versions-log`](../../tests/cases/mount/idle-duckdb-in-mount-gets-another-versions-log.py),
[`mount-deletes-a-log-before-its-database-is-saved`](../../tests/cases/mount/mount-deletes-a-log-before-its-database-is-saved.py),
[`mount-parts-a-colleagues-database-from-its-log`](../../tests/cases/mount/mount-parts-a-colleagues-database-from-its-log.py),
[`reader-in-mount-saves-a-databases-empty-log`](../../tests/cases/mount/reader-in-mount-saves-a-databases-empty-log.py).
