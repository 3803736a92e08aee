# A later admin believes a bound that a thief has lowered

**Found by.** A model, reading the recorded limits.

**How it showed.** A stolen admin declared the stores fresher than they were. The admin that the kit let in revoked it with waits that were too short.

**Cause.** Only an admin that had seen the stricter terms put them back.

**Fix.** Every epoch repeats its ancestors' bounds, and the chain says who signed each. An admin goes back over the changes that only revoked admins signed, and
takes the largest bound that one of them lowered.

**Cost.** An honest lowering is taken back too, as it was by earlier admins. `store check --staleness` sets it again.

**Tests.** `bounds_that_it_lowered_are_raised_again_by_an_admin_that_never_saw_them`.

**Left.** Old epochs keep only their largest bound. So a lowering that came with a store's removal is believed, or removing a slow store would slow every later revocation.

**Later.** `done` asks about such a lowering (`later-admin-believes-a-bound-that-a-thief-lowered`). [The journal](../what-done-asks.md) has the design.
