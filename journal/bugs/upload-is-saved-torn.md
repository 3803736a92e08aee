# An upload was saved as a mix of two versions

**Found by.** The testers of folders and of open leads, both models.

**How it showed.** A saved version had the old start and the new end.

**Cause.** A rename changes the stamp just as a write does that keeps the time, and exFAT shows neither.

**Fix.** Each read is hashed. After a rename, or on such a disk, the file is read again and compared before it counts.

**Cost.** A second hash for files from 4 MiB, and a second reading in those two cases.

**Tests.** In `tests/cases`: `tagged-and-renamed-upload-is-saved-torn`, `upload-is-saved-torn-on-a-disk-that-hides-edits`.
