# Pickups never moved under an admin that only ran `sync`

**Found by.** Testers, which are models: the first case by that of the operator's tools, the others by that of stores, backups and
upgrades, with random sequences of an operator's commands and then from the cause.

**How it showed.** Every device had synced, and one was still locked out when a store went: one that had been removed, the first of a
space that had grown to four, or a second home after a dead one was replaced. After a change of role, a member's `passphrase` exited 75
and no `sync` finished it, so a backup with no passphrase went on fetching new files.

**Cause.** A pickup moves or is retired only while no older epoch is open, and an admin's `sync` left up to three open. The first fix
closed them for `has_former_homes`, which counts neither a destroyed store nor a set of homes that has grown. `PickupLeftBehind`, the
warning that came with it, had the same gaps. Nor can an admin know that a member's `passphrase` is waiting.

**Fix.** The `sync` of the admin that issued the newest epoch closes every older one, unless a store is out and the rotation moves nothing.
Pickups then move at each device's next `sync`. A device whose pickup is still on a removed home says so.

**Cost.** An admin's `sync` or command after any change of keys also closes the older epoch, which takes a drain.

**Tests.** The cases `synced-device-locked-out-by-store-remove`, `synced-device-keeps-share-on-destroyed-store`,
`synced-device-keeps-keys-on-first-store` and `passphrase-never-ends-under-admin-who-syncs`.
