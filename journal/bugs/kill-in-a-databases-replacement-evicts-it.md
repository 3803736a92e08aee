# A kill in a database's replacement evicted it

**Found by.** The project's own [journal](../databases.md).

**How it showed.** A device that had fetched a database, and did not follow it, was killed while replacing it. It never had it again, under `SAFE`.

**Cause.** The old files leave before the new one comes. Their records were all that said that the device keeps it.

**Fix.** The index first notes the path as owed. Each full survey asks for it, until its new record, its deletion or `evict` ends that.

**Cost.** One more flush for such a replacement.

**Tests.** The case of this name.
