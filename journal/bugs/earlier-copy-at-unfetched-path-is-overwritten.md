# An earlier version that the user put in place was overwritten

**Found by.** The tester of folders, a model.

**How it showed.** `cp -p` of an old version to an unfetched path was replaced by the current one.

**Cause.** The rule for old copies applied at all times, to cover files whose fetch had outlasted the adoption.

**Fix.** It applies only during an adoption, which now gives each old copy a record, so nothing has to outlast it.

**Cost.** One more write of the index for each old copy.

**Tests.** In `tests/cases`: `earlier-copy-at-unfetched-path-is-overwritten`.
