# A removed store's empty mount point gave `done`

**Found by.** A tester of the core and the operator's tools, a model.

**How it showed.** A laptop's keys were still on a removed home, whose disk was not mounted. `revoke` said `done`, and the stolen disk opened once that was
back.

**Cause.** A removed store has no marker or count, so nothing looked at its place.

**Fix.** For a device's latest pickup, such a home counts only if it shows the share or the notice. Earlier pickups are not checked, since the device deletes
those shares itself, and nor is the clearing of the store.

**Cost.** A removed home that was wiped, or whose share a thief has erased, needs `store destroyed`.

**Tests.** The case of this name, which failed before the fix.
