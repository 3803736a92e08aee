# A later admin called a finished revocation pending

**Found by.** A tester of the fixes, a model.

**How it showed.** At its first change of keys, an admin that had joined after `done` showed that device as `pending` for some seconds.

**Cause.** An admin that has issued grants repeats every cut-off, and a cut-off that is owed withdrew the verdict.

**Fix.** It still repeats them. But if the device's epochs are empty, and this admin has neither asked for it nor begun it, one pass does that and no verdict waits.

**Cost.** None.

**Tests.** `tests/cases/revoke/later-admin-calls-a-done-revocation-pending.py`.
