# `cut off` misses a removed store that can undelete

**Found by.** A model, while it wrote a test for an admission in the known issues.

**How it showed.** A space moved between two buckets of one server. The first had begun to keep versions, which the second's key could read. `revoke` said `cut off`, and an older copy of the disk
undeleted its share there and read a document.

**Cause.** A cut-off passes over the pickups that a device has outgrown and deleted itself, so it tried no credential on their stores. The clearing of a removed store tried only its own.

**Fix.** A cut-off also tries those stores, if they answer and are not cleared. The clearing tries the neighbours' credentials, unless the store is known to undelete and so is purged.

**Cost.** A silent former home can hold `cut off` up for 4 s, beside the wait for the lease. A store on which only a neighbour's credential undeletes is not cleared until that is replaced.

**Still open.** A former home that is out is passed over, as before. So is one that an earlier release has cleared. `done` still tries one that is not cleared.

**Test.** The case of this name, which failed before the fix.
