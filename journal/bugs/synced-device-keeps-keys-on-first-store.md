# synced-device-keeps-keys-on-first-store

**Found by.** The tester of stores, backups and upgrades, a model, from the cause of `synced-device-keeps-share-on-destroyed-store`.

**How it showed.** A space grew from one store to four, and every device synced six times with no warning. When the first store was lost,
the laptop could never open the space again.

**Cause.** A pickup moves only while no older epoch is open. An admin's `sync` closes those for `has_former_homes`, which does not
count a set of homes that has grown. `PickupLeftBehind` has the same gap.

**Fix.** The `sync` of the admin that issued the newest epoch closes every older one, unless a store is out and the rotation moves nothing. Pickups then move at
each device's next `sync`.

**Cost.** An admin's `sync` or command after any change of keys also closes the older epoch, which takes a drain.

**Tests.** The case of this name, which failed before the fix.
