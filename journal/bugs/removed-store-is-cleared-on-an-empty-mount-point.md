# A removed store is cleared on an empty mount point

**Found by.** A tester of the earlier fixes, a model.

**How it showed.** The devices sync while a removed home's disk is not mounted. `revoke` or `travel` then exits 0, and a backup opens its database once the disk is back.

**Cause.** A removed store has no sign, so `require_own_contents` passes it, and the clearing does not ask at all.

**Still open.** A removed store would have to keep a sign until it is cleared. That was not tried.

**Tests.** The case of this name, which is expected to fail.
