# A removed store is cleared on an empty mount point

**Found by.** A tester of the earlier fixes, a model.

**How it showed.** The devices sync while a removed home's disk is not mounted. `revoke` or `travel` then exits 0, and a backup opens its database once the disk is back.

**Cause.** A removed store has no sign, so `require_own_contents` passes it, and the clearing does not ask at all.

**Fix.** A removed store is given a [keepsake](../places.md#removed-stores-and-full-ones) before its markers go. Retiring a pickup, clearing the store and cutting off an earlier pickup all ask for a sign.

**Cost.** A removed store that is wiped before it is cleared needs `store destroyed`, even while it answers.

A store that was removed in format 2, by an earlier release or while it was full [has no keepsake](removed-store-with-no-keepsake-is-believed.md).

**Tests.** The case of this name and `removed-store-with-no-keepsake-gives-done`, which failed before the fix.
