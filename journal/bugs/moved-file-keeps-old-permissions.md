# A moved file kept its old permissions

**Found by.** The folder's random test with mishaps, seed 23969.

**How it showed.** A colleague moved a file and changed its permissions. The device was killed after the rename, and its
home was restored from a backup. The file kept the old permissions for good.

**Cause.** It was renamed first and given its permissions afterwards. With the intent lost, it passed for the new
version on a disk that keeps none.

**Fix.** A file is renamed only if the permissions stay. Otherwise the new one is built from its bytes.

**Cost.** A local copy when a file is moved and its permissions change at once.

**Tests.** In `crates/folder/src/tests/mishaps.rs`: `mishaps_that_once_failed_change_nothing`.
