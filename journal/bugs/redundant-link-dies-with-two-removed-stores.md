# A redundant link dies with two removed stores

**Found by.** The tester of stores, a model.

**How it showed.** Two of a link's three stores were removed and switched off. It never opened again, and its sharer was not told.

**Cause.** A holder needs two answers. `store remove` named only links with no other store.

**Fix.** It names those that are left with fewer stores than a holder needs. A holder cannot go by one answer, since that store may have missed an update.

**Cost.** The link has to be shared and sent again.

**Tests.** The case of this name, which failed before the fix.
