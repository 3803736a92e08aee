# A gateway that refuses deletions passes for the store

**Found by.** A tester of the earlier fixes, a model.

**How it showed.** A gateway answers gets with a bare 404 and all else with 405. `sync` says that the device's keys are gone, and `open` that the link has ended.

**Cause.** `confirm_absence` takes any answer to its trial deletion but 200 and 404 for the store's.

**Still open.** Refusing 405 too would call a store behind a proxy that only reads out. That was not tried. All works again once the route is back.

**Tests.** The case of this name, which is expected to fail.
