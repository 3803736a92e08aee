# `travel` during a join told the card that it had left

**Found by.** A tester of the earlier fixes, a model.

**How it showed.** The card said `cut off` of that space, while the device's backups held an invite that was not spent.

**Cause.** The card was told of every journey that had destroyed its pickups.

**Fix.** An unspent invite counts as keys left behind, so the card goes on saying that the device was entering.

**Cost.** That lasts until `card new --revoked` or `travel --revoked`.

**Tests.** The case of this name, which failed before the fix.
