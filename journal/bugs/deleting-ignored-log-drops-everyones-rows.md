# deleting-ignored-log-drops-everyones-rows

**Found by.** The tester who tried to break the fixes for databases, a model.

**How it showed.** Deleting an ignored log deletes it on every device, and its saved rows with it. Ana's program leaves
a row in `leads.db-wal`, and that is saved. Ben ignores `*-wal`, and clears away his copy of it.

**Cause.** database/plan.rs `plan_changed`: the guard needs `is_filled`, so a vanished ignored log is saved.

**Fix.** It is open. No fix has been tried.

**Tests.** In `tests/cases`: `deleting-ignored-log-drops-everyones-rows`, which is expected to fail.
