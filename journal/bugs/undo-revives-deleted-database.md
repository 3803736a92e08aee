# `undo` revived a database that a colleague had deleted or renamed

**Found by.** The tester of the client, a model, from an earlier tester's lead.

**How it showed.** A thief's edit closed a database's log. A colleague then deleted or renamed the database. `undo` printed both "Restored"
and "Left alone" for it, and the old database was back under its old name on every device.

**Cause.** `Rewrite::spare_databases` passes over a log whose main file has no entry at its old path, so `with_logs` restores the two
together.

**Fix.** A log is spared unless its database is at its path, and is as it was then.

**Cost.** None.

**Tests.** In `tests/cases`: `undo-revives-deleted-database`.
