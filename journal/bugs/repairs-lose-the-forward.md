# repairs-lose-the-forward

**Found by.** The tester of stores, backups and upgrades, a model, by reading the code of forwards.

**How it showed.** After a change of homes, the two that stayed were wiped in turn, with a clean `check --repair` after each. A backup from
before the change then said that the stores no longer hold its keys.

**Cause.** No check or refill copies a forward, though admins know its name.

**Fix.** Whatever mends a home's shares also copies its forwards from the other homes.

**Cost.** Up to three gets for each pickup of a device that has had several, at each repair or refill of a home.

**Tests.** The case of this name, which failed before the fix.
