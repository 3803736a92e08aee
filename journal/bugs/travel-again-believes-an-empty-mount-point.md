# `travel` that is run again believes an empty mount point

**Found by.** A tester of the earlier fixes, a model.

**How it showed.** A store crashes during `travel` and comes back without its disk. The second `travel` exits 0, and a backup opens the space once the disk is mounted.

**Cause.** Once only the last pickup is left, a space that cannot be opened is passed over, and so is the check of the place.

**Fix.** While it can still judge places, the device puts a [farewell](../places.md#a-device-with-no-keys) on each home. The last deletions count only where that shows, before and after.
The first run had the same hole, when the store's client repeated a deletion through a restart.

**Cost.** A few requests for each home. If a store is wiped in between, or an earlier release made the first run, only `--offline` and a revocation finish it. If full stores took no
farewell, a second run says that it cannot tell.

**Tests.** The case of this name and `travel-repeats-a-deletion-on-an-empty-mount-point`, which failed before the fix.
