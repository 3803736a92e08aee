# A link is updated in an empty mount point

**Found by.** A tester of the earlier fixes, a model.

**How it showed.** A writer updates a `--follow` link while its store's disk is not mounted. With the disk back, the link gives the old text until an admin syncs.

**Cause.** An edition is put and noted as the only one with no look at the place. Only an admin's look finds the old head.

**Still open.** It should count as the only one just where `require_own_contents` passes. That was not tried.

**Tests.** The case of this name, which is expected to fail.
