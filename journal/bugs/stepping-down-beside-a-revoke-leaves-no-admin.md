# Stepping down beside a `revoke` left no admin

**Found by.** The tester of news and membership, a model.

**How it showed.** One admin made itself a writer while the other's owner revoked it. Both commands went on, and only the kit helped.

**Cause.** Each looked once for another admin, and the chain does not order a member's request.

**Fix.** An admin first says that it steps down, after which nobody counts on it. It waits for requests that were begun before, reads them,
and looks again. Having the revoker announce and wait too would be exact, but would delay a cut-off by 2S, and a lost admin must go in any
case.

**Cost.** Stepping down takes 8 s and 3S longer, where another admin's owner has a device that is no admin. A revoker that stalls for longer
between its look and its request can still leave no admin.

**Tests.** The case of this name.
