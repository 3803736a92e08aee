# A store that is being left blocks an admin's cut-off

**Found by.** The tester of the operator's tools, a model, by trying the cost that [an earlier fix](restore-during-store-remove-ends-the-space.md) names.

**How it showed.** A slow `store remove` had left one home store. An admin's laptop had run for half a minute of the move when it was lost, and the other
store went out. `revoke` stayed at `pending` for all of its 45 s. A writer's laptop was cut off in 2 s.

**Cause.** `keeps_pickup_for_move` in entry/pickup.rs has every admin keep its pickup on both stores until the move is over. Either share opens that, so the
cut-off needs both stores.

**Fix.** Each admin but the one that leads the move deletes its share from the leaving store, and says so in a remark (entry/shed.rs). Its pickup stays the same, so a
backup of the other store still opens it. A cut-off counts that share as deleted.

**Cost.** Such an admin is shut out if the store that stays is wiped in mid-move, as a writer is. Format 2 has no remarks, and keeps both shares.

**Still open, and why.** The leading admin keeps both. Suppose that its cut-off could do without the leaving store. That store may be up for the thief, so it must not open the
pickup by itself. But if the store that stays is wiped, the leaving one is all that is left, and no device could then enter to put back what the move had taken.
Some device must be able to, and its cut-off needs that store. `revoke` names `store destroyed`, which ends the wait.

**Tests.** The case of this name, which failed before the fix. `leaving-store-blocks-its-removers-cut-off` is expected to fail, and tries the way on.
So does `wipe-during-store-remove-shuts-out-a-second-admin`, which shows the cost. The same argument says that no admin can have both.
