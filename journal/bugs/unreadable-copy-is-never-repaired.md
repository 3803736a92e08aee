# unreadable-copy-is-never-repaired

**Found by.** The tester of the operator's tools, a model.

**How it showed.** A store answered 500 for one object. `check --repair` put nothing, and exited 75 for ever.

**Cause.** Every failed get counted as an outage.

**Fix.** A copy that fails while its store serves others is bad, provided that a good one has been read elsewhere. It is
never evidence of loss.

**Cost.** A further request after each failed get, and [more since](check-calls-flaky-stores-copies-bad.md).

**Tests.** In `tests/cases`: `unreadable-copy-is-never-repaired`.
