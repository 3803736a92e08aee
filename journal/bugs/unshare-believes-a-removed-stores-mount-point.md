# `unshare` believes a removed store's mount point

**Found by.** A tester of the earlier fixes, a model.

**How it showed.** A link's store is removed while its disk is not mounted. `unshare` says `done`, and the link opens once the disk is back.

**Cause.** The removal ends the link. `require_own_contents` does not look at a store that the newest epoch lacks, and a suspicion that comes later does not reopen the ending.

**Fix.** It looks at every store that should have a sign, which a removed one now [keeps](../places.md#removed-stores-and-full-ones).

**Cost.** A link on a removed store that was wiped ends only after `store destroyed`.

**Tests.** The case of this name, which failed before the fix.
