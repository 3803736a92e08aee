# A space's first store was needed for good

**Found by.** Testers, which are models: the cut-off by that of the core, and `travel` by that of stores, backups and upgrades, who read
the fix. The joiner with two shares was in the list of open holes.

**How it showed.** A space that began on one store could not cut a device off while that store was out, though it had three homes by
then. The same held for a device that had joined while one of three was out. `travel` exited 75 and left the folder.

**Cause.** A pickup that had been moved stayed for the sake of backups, and `destroy_pickups` needs a quorum of each pickup's own stores.
After the first fix, `hindrance_to_leaving` and `destroy_earlier_pickups` still asked for a quorum of every ticket that the device had had.
`passphrase` goes through the same deletions.

**Fix.** A device destroys and retires a pickup once it has moved to other stores, and backups follow a [forward](../forwards.md). Only
pickups that are not retired need their stores. `travel` and `passphrase` still delete the shares of the others where a store answers.

**Cost.** One new kind of object, and one manifest and S + L for each device at each change of the homes. Each move puts one forward
on each home. The released programs follow no forward.

**Tests.** The cases `first-store-blocks-cut-off-after-store-add`, `joiner-in-an-outage-needs-both-stores`, `backup-from-before-store-add`
and `first-store-blocks-travel-after-store-add`. All failed before their fix.
