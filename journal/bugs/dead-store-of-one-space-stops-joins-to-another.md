# One space's dead store stopped joins to another, unsaid

**Found by.** A tester, a model, playing a newsroom's operator.

**How it showed.** A newcomer waited for an inviter that was running. Only its `status` said why.

**Cause.** The gate waits for every space that may have revoked the joiner.

**Fix.** `invite` names the space, and `join` says where to look. The wait [stays](../pairings-that-lapse.md#why-a-newcomer-still-waits-for-another-space).

**Tests.** The case of this name, which failed before the fix.
