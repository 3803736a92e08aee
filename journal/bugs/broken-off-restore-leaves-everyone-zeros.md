# A killed backup program's zeros were saved as an edit

**Found by.** The README's known issues named it. A model wrote the case.

**How it showed.** A backup program gave its files their full size, wrote parts of them and was killed. The zeros replaced the
present versions for everyone.

**Cause.** folder/halves.rs compared a file only with longer versions.

**Fix.** A file that ends with a zero, or has a block of them, is also compared with the versions of its own size. If it differs from
one only where it has zeros, it is held like any half. That also covers programs that write several parts at once.

**Cost.** In the day after a restore, a file with the size of an earlier version is read once more before it is saved. If it has such
zeros, those versions are downloaded until they differ. An edit that only writes zeros then needs `deletions --confirm`.

**Tests.** In `tests/cases`: `broken-off-restore-leaves-everyone-zeros`.
