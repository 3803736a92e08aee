# repairs-lose-the-forward

**Found by.** The tester of stores, backups and upgrades, a model, by reading the code of forwards.

**How it showed.** After a change of homes, the two that stayed were wiped in turn, with a clean `check --repair` after each. A backup from
before the change then said that the stores no longer hold its keys.

**Cause.** No check or refill copies a forward, though admins know its name.

**Fix.** None yet.

**Cost.** None yet.

**Tests.** The case `repairs-lose-the-forward`, which is expected to fail.
