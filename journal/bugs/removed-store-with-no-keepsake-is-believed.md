# A removed store with no keepsake is believed

**Found by.** The author of [the keepsake](removed-store-is-cleared-on-an-empty-mount-point.md), a model.

**How it showed.** A store was removed in format 2, and its disk was then not mounted. `revoke` said `cut off` and `travel` exited 0. A backup opened once the disk was back.

**Cause.** With no sign to expect, any place passed. The device deleted its share from the empty folder and retired that pickup, and a revoker took its word.

**Fix.** A device that moves its pickup off a store notes the share that it leaves, on its own disk (places/last_shares.rs). It deletes and retires nothing there until it has seen
that share or a sign. `travel` asks for its present share likewise. A revoker no longer counts such a store unasked for an earlier pickup: it needs the share, the notice, a sign, or the share of a device that has yet to leave.
A first version also failed on a store that was already suspected. That stopped the drain too, as a drawn run showed. There the suspicion holds back only the verdict.

A device could have left a keepsake on seeing its share. But any device puts shares wherever its URL leads, so an admin would then have believed a wrong place.

**Cost.** One get for each device and removed store. A store that is wiped before the devices have left it needs `store destroyed` for a cut-off too. An admin with no count there
is asked for `store restored` if the device has deleted a share and not retired its pickup, unless the store is cleared or a device still uses it.

**Still open.** A writer's `unshare` has no sign: another keeper may have deleted the link, or a put may have missed that store. A pickup that an earlier release has moved has no note, and
its share may be gone for a good reason. A place that is wrong only between the sight and the deletion passes too.

**Tests.** The case of this name and `travel-believes-a-removed-store-with-no-keepsake`, which failed before the fix. `unshare-believes-a-removed-store-with-no-keepsake` is expected to fail.
