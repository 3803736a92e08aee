# `revoke --space` spread to another space

**Found by.** The tester of revocation, a model.

**How it showed.** After `pair` and `revoke --space news`, the next `sync` revoked the laptop from `legal` too.

**Cause.** Ending a tie revoked the peer wherever an offer was still on record, to make up for having admitted it too
late.

**Fix.** The gate no longer admits it, so that revocation is gone. A device that was in before stays, and `status`
warns of it as before.

**Cost.** None.

**Tests.** The case `revoke-one-space-spreads`.
