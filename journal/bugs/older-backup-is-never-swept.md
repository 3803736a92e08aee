# older-backup-is-never-swept

**Found by.** The tester of the operator's tools, a model.

**How it showed.** A store came back from a backup that was nine changes of keys old. The laptop's keys opened documents
again, under `done`.

**Cause.** Only the markers of the eight latest emptied epochs were looked for.

**Fix.** All are, side by side.

**Cost.** One get for each emptied epoch and store, at each look.

**Tests.** In `tests/cases`: `older-backup-is-never-swept`.
