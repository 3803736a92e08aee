# `share` in a mount gave rows that were deleted in the log

**Found by.** A tester, a model, who ran [the folder's cases in a mount](../folder-cases-in-a-mount.md).

**How it showed.** With the database still open, `share` exited 0, and the link gave a row that its user had deleted.

**Cause.** Only the database's own path was checked for unsaved changes.

**Fix.** Its logs are checked too.

**Cost.** `share` exits 75 until the program closes the database.

**Test.** [`share-gives-rows-that-were-deleted-in-the-log@ana`](../../tests/cases/links/share-gives-rows-that-were-deleted-in-the-log.py).
