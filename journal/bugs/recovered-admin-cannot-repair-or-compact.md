# recovered-admin-cannot-repair-or-compact

**Found by.** The tester of the operator's tools, a model.

**How it showed.** After `recover`, `compact` and `check --repair` never finished without `run`.

**Cause.** They closed only epochs that the device had issued itself.

**Fix.** They also wait for their turn to take a closing over.

**Cost.** A second admin's command may wait for that turn, about 10 s.

**Tests.** In `tests/cases`: `recovered-admin-cannot-repair-or-compact`.
