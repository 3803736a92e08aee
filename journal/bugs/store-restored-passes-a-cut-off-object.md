# store-restored-passes-a-cut-off-object

**Found by.** The tester of the operator's tools, a model.

**How it showed.** `store restored` exited 0 although the restore had cut a blob short, and nobody could read that file.

**Cause.** It asked only whether each name was served.

**Fix.** It reads every piece that the store should hold, and mends those that do not open. Comparing lengths would save nothing, since a store has only get.

**Cost.** A download of what that store holds.

**Tests.** `tests/cases/restores/store-restored-passes-a-cut-off-object.py`.
