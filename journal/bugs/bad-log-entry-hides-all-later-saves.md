# bad-log-entry-hides-all-later-saves, check-skips-older-logs

**Found by.** The tester of the operator's tools, a model.

**How it showed.** One spoiled log entry hid every later save. `check` called the documents whole, or passed if the log
was an older epoch's, and `--repair` could not mend it.

**Cause.** Only the newest epoch's logs were checked, and a repair only copied between stores.

**Fix.** Every open log is checked. A repair puts a lost entry from the database, or else an admin rotates and writes
the archive anew. `check` reports `records_lost`.

**Cost.** None. Until someone runs `check`, a spoiled entry in the middle of a log still goes unnoticed by its author.

**Tests.** In `tests/cases`: `bad-log-entry-hides-all-later-saves`, `check-skips-older-logs`. In the simulator:
`each_object::`.
