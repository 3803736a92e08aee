# A log that came into a mount first was parted from its database

**Found by.** The tester of the mount's changes, a model.

**How it showed.** A log was copied or moved a second before its database. A colleague's folder got the database without those rows, and kept the log back for good.

**Cause.** A new database drafted none of the logs that were already saved beside it, so they got no bond.

**Fix.** Planning drafts a changed database's logs that have no bond. One that is bonded to another version is left alone.

**Cost.** Each plan makes up to three look-ups for each changed file whose size is a multiple of 512.

**Tests.** [`log-copied-into-a-mount-first-is-parted-from-its-database`](../../tests/cases/mount/log-copied-into-a-mount-first-is-parted-from-its-database.py).
