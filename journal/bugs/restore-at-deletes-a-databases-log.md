# `restore --at` deleted a database's log, with rows from before the moment

**Found by.** The tester of the client, a model, with random work on databases, checked after going back to random moments.

**How it showed.** A program left rows in a log, and later added more without closing the database. `restore` of the folder to a moment in
between printed "Restored notes.db. Removed notes.db-wal." and exited 0. The rows that had been saved by that moment were gone on every
device. In a new database, so was the table.

**Cause.** The main file's bytes are unchanged, so only the log is planned. `Rewrite::with_logs` then adds the main file, but has read
`kept` before that, with no entry for the log's path. It finds no partner, plans the present log's deletion, and lets that replace the log's
own rewrite.
In a conflict, a side whose main file has the old bytes stays, while the log's rewrite supersedes the logs of both sides.

**Fix.** `kept_beside` reads all the paths of a database, whichever of its files is named. And the main file is
[planned whenever its bond differs](restore-at-keeps-rows-of-later-log.md), so the sides of a conflict go whole.

**Cost.** None.

**Tests.** In `tests/cases`: `restore-at-deletes-a-databases-log`, `restore-at-strips-conflict-copy-of-its-log`.
