# synced-device-keeps-share-on-destroyed-store

**Found by.** The tester of stores, backups and upgrades, a model, with random sequences of an operator's commands.

**How it showed.** A dead home of a space with more than three stores was declared destroyed and replaced, and every device synced. When
a second home went out, the member's device could not open the space.

**Cause.** A pickup moves only while no older epoch is open. An admin's `sync` closes those for `has_former_homes`, which leaves
out destroyed stores. `PickupLeftBehind` has the same gap.

**Fix.** The `sync` of the admin that issued the newest epoch closes every older one, unless a store is out and the rotation moves nothing. Pickups then move at
each device's next `sync`.

**Cost.** An admin's `sync` or command after any change of keys also closes the older epoch, which takes a drain.

**Tests.** The case of this name, which failed before the fix.
