# A stolen admin raises the staleness bound to days

**Found by.** A model reading the recorded limits, and then the code of the remedy.

**How it showed.** The bound delays every step of that admin's revocation. The manual's remedy, `store check --staleness`, itself waited
out the raised bound, first to catch up and then before its first write.

**Cause.** Both waits were fixed before the user's new bound was known.

**Fix.** A command that lowers the bound only looks around first, and the wait after a start shrinks with the bound. A `run` that is in
the middle of a wait must still be restarted.

**What no protocol avoids.** A cap was weighed and not built. An honest admin may have declared the same bound for a store that needs it, no probe
shows that a store is never stale, and the chain has no dates that would set a thief's raise apart. A device that waited less would say `cut off`
while the shares are still served. Nor could a cap bind a thief: the released programs accept a week, the spaces that they wrote must keep their
bounds, and a thief can run one of them. So the delay stays until a user says what the bound is.

Leaving out only a raise that the lost admin signed after `--since` was weighed too. That moment is the earliest at which the device may have gone, so its owner may
have made the raise, for a store that needs it. The cut-off then waits less than the store's staleness. `r01_a_deleted_pickup_is_still_served` runs
that, and its checker finds a false `cut off`. Reading the deletion back proves nothing of a store that is stale only at times. Pending is the true answer.

**Cost.** None. A change that was based on an outdated description lapses, as before.

**Tests.** The case of this name, and `stolen-admin-delays-its-cut-off-by-a-staleness-bound`, which is expected to fail.
[The warden key](admin-without-the-warden-key.md) is the other half of this limit.
