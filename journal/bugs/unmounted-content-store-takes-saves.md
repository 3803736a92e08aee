# A store for content only took saves with its disk unmounted

**Found by.** A tester of the core, a model.

**How it showed.** A film landed in the empty mount point, was called saved and evicted, and was in no store once the disk was back.

**Cause.** The guard on puts covered such a store only if each device had a way of its own to it.

**Fix.** It covers every store for content only. One under a shared credential may still be refilled unasked, if large files also lie on other stores and none
of those is blank.

**Cost.** A get every 4 s while a device writes there. A sole such store that was wiped is out until `store restored`.

**Tests.** The case of this name, and `unmounted-drive-with-a-shared-login-takes-saves`. Both failed before the fix.
