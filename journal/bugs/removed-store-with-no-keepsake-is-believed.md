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

**A second fix.** Such a store still passed every other look: a writer's `unshare`, the clearing, and `done` for a pickup that an earlier release had moved. Now each of them fails there unless the store shows a sign, an old grant, the device's
own left share or a share in use. A device that sees only a share first puts a count there, so that it knows the place once the share is gone. An admin that can tell the place leaves a keepsake and says so, which serves every other device.
That may believe a share which was put on the mount point. It needs the disk to be away then and again at that look, where before any place passed.

A link's own copy was rejected as a sign, since each update of a link is put wherever the URL leads.

A first version had no grants. It hung a sound case, in which every device had left the store under release 0.2.0, whose admins keep no count. Only admins put grants, so they are as good as markers.
If the store has none of those things either, `done` needs `store restored` once.

**What stays.** `cut off` and `travel` take an earlier release's word that it has deleted a pickup, and `done` takes its word that it has cleared a store, until an admin's look at the mounted disk deletes what is left. Waiting instead would need every store that was ever removed to be on.
A place that is wrong only between two looks passes too, and for the rest of a run so does a store that served a share and took no count.

**Tests.** The case of this name, `travel-believes-a-removed-store-with-no-keepsake`, `unshare-believes-a-removed-store-with-no-keepsake` and `earlier-release-leaves-a-removed-stores-mount-point-and-done-follows`. Each failed before its fix.
