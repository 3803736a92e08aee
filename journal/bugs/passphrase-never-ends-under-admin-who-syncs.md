# passphrase-never-ends-under-admin-who-syncs

**Found by.** The tester of stores, backups and upgrades, a model, from the cause of `synced-device-keeps-share-on-destroyed-store`.

**How it showed.** After a change of role, a member's `passphrase` exited 75. Four rounds of `sync` on every device did not finish it, though
`status` said that one would, and a backup with no passphrase went on fetching new files.

**Cause.** `retire_pickups` waits until no older epoch is open. An admin's `sync` leaves up to three open, and cannot know that a
member is waiting.

**Fix.** The `sync` of the admin that issued the newest epoch closes every older one, unless a store is out and the rotation moves nothing. Pickups then move at
each device's next `sync`.

**Cost.** An admin's `sync` or command after any change of keys also closes the older epoch, which takes a drain.

**Tests.** The case of this name, which failed before the fix.
