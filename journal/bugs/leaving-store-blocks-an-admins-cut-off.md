# A store that is being left blocks an admin's cut-off

**Found by.** The tester of the operator's tools, a model, by trying the cost that [an earlier fix](restore-during-store-remove-ends-the-space.md) names.

**How it showed.** A slow `store remove` had left one home store. An admin's laptop had run for half a minute of the move when it was lost, and the other
store went out. `revoke` stayed at `pending` for all of its 45 s. A writer's laptop was cut off in 2 s.

**Cause.** `keeps_pickup_for_move` in entry/pickup.rs has every admin keep its pickup on both stores until the move is over. Either share opens that, so the
cut-off needs both stores.

**Fix.** None yet.

**Tests.** The case of this name.
