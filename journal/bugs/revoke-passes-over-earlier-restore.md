# revoke-passes-over-earlier-restore

**Found by.** The tester of the operator's tools, a model.

**How it showed.** A store went back to a backup from before an earlier revocation, or an earlier `store remove`. A
second device was then revoked. `revoke` said `done`, and that device's live keys opened documents that it had never
fetched. The next `sync` swept the store. docs/design/security.md allows that a restored store shows what it held until a
sweep, but this `done` is a new one, and every store answered while it was reached.

**Cause.** Before `done`, `sweep_if_restored_during` in engine/src/revocation/restored.rs asks only for names of the
epochs that this job empties. `revoke` never calls `look_for_restores`, so no store is asked for the markers of epochs
that were emptied earlier, whose keys the lost device has too.

**Fix.** The look that ends a move also asks for the markers of every epoch that was emptied before, and sweeps what it
finds. The stores that the move empties must answer. One that was removed earlier is asked too, and passed over if it is
out, since it may be switched off.

**Cost.** Up to two gets for each store and emptied epoch, beside the other read-backs. A removed store that is silent
delays `done` by one lease.

**Tests.** The case `revoke-passes-over-earlier-restore`, which failed before the fix.
