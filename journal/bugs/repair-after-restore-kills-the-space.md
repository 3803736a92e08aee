# repair-after-restore-kills-the-space

**Found by.** The tester of the operator's tools, a model.

**How it showed.** The only store was restored to before a revocation. After the repair nobody could save.

**Cause.** The sweep deleted the old marker, the last sign of life, and the newest commit could come only from another
store.

**Fix.** A sweep first puts that commit back from the database, and so does a repair.

**Cost.** None.

**Tests.** In `tests/cases`: `repair-after-restore-kills-the-space`. In the simulator: `lies::`.
