# `store remove` moves everything onto a mount point

**Found by.** A tester, a model.

**How it showed.** One of two stores shows an empty mount point, and an admin has refilled it. `store remove` of the other exits 0. Once the disk is mounted, a saved file is on no store, and no device has its keys.

**Cause.** A [suspicion](../places.md) held back only verdicts. The move took a copy in the suspected place for another copy.

**Fix.** One rule, in `blobs/heirs.rs`: a removed store keeps what it holds while the only store that stays is suspected, or two that stay are. The command looks first, and refuses.
For a suspicion that comes later, the gate for blobs asks too. So do the closing, after which pickups leave the store, and the move, which also deletes logs. Each names `store restored`.

**Cost.** After a real wipe such a removal needs `store restored` first. A revocation's move waits with a removal that is under way, but its `done` would have waited anyway.

**Not covered.** A store that is found empty only once it is this admin's sole home is not suspected: that is a sole store that goes back. Devices of an earlier release do not wait.

**Tests.** The case of this name and `remembered-removal-empties-a-store-onto-a-mount-point`. Both failed before the fix. The two `wipe-during-store-remove` cases
expected the removal to end by itself on a store that came back empty, which is this very loss if it is a mount point. They now run `store restored`.
