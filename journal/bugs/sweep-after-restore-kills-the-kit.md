# Sweeping a restored store deleted the kit's only way in

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** the only store went back to before a revocation. `sync` said `SAFE`, and the kit then found
  no trace of its space. An unoptimised build also overflowed its stack in that `sync`.
- **Cause:** the sweep put the newest commit back, but not its grants, logs or archive, and deleted the old epoch.
  Commands ran on threads with 2 MB of stack.
- **Fix:** an admin that finds the commit lost mends all records before it deletes anything, and a refill replaces
  a lost archive. The threads have 16 MB.
- **Cost:** one check of the records after such a restore.
- **Tests:** the case of this name.
