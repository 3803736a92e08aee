# first-store-blocks-cut-off-after-store-add

**Found by.** The tester of the core, a model. The joiner with two shares was in the list of open holes.

**How it showed.** A space that began on one store could not cut a device off while that store was out, though it had
three homes by then. The same held for good for a device that had joined while one of three was out.

**Cause.** A pickup that had been moved stayed for the sake of backups, and `destroy_pickups` needs a quorum of each
pickup's own stores.

**Fix.** A device destroys and retires a pickup once it has moved to other stores, and the cut-off does not wait for it.
Backups follow a [forward](../forwards.md).

**Cost.** One new kind of object, and one manifest and S + L for each device at each change of the homes.
Each move puts one forward on each home. The released programs follow no forward.

**Tests.** In `tests/cases`: `first-store-blocks-cut-off-after-store-add`, `joiner-in-an-outage-needs-both-stores` and
`backup-from-before-store-add`. All three failed before the fix.
