# fork-after-restore-never-ends

**Found by.** The tester of the operator's tools, a model.

**How it showed.** After the admin and its store go back to one backup, a colleague is left on keys of its own, and is
told `SAFE`. The admin's computer also hosts the only store. After the backup a role changes, and the colleague follows.
The computer is restored, and the admin changes a role again, under the same number. Neither side sees the other's keys.
Both say `SAFE` and pass `check --repair`, but nothing that one saves reaches the other.

**Cause.** The restored admin reuses rotation number 2; the member looks only for number 3, and repairs its own epoch's
commit.

**Fix.** It is open. No fix has been tried.

**Tests.** In `tests/cases`: `fork-after-restore-never-ends`, which is expected to fail.
