# slow-stores-copy-is-never-made

**Found by.** The tester of the core, a model.

**How it showed.** A third copy that was still on its way when `sync` ended was never made.

**Cause.** A copy was noted as owed in advance only if its store was known to be ailing.

**Fix.** It is also noted once it is 3 s behind the others.

**Cost.** A note in the local database for each copy that lags by 3 s.

**Tests.** In `tests/cases`: `slow-stores-copy-is-never-made`.
