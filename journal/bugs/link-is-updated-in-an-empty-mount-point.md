# A link is updated in an empty mount point

**Found by.** A tester of the earlier fixes, a model.

**How it showed.** A writer updates a `--follow` link while its store's disk is not mounted. With the disk back, the link gives the old text until an admin syncs.

**Cause.** An edition is put and noted as the only one with no look at the place. Only an admin's look finds the old head.

**Fix.** An edition counts as the only one just where `require_own_contents` passes. Otherwise its keeper looks again every 20 s, and puts it anew on finding an earlier head.

**Cost.** Two more gets on each of a link's stores, after each edition shows.

**Tests.** The case of this name, which failed before the fix.
