# After a power cut, an old copy of the folder passed for the present one

**Found by.** The random test of mishaps, seed 22080.

**How it showed.** A folder that was restored after a power cut published files that a colleague had deleted.

**Cause.** The index dropped the old age without a flush, so after the cut it accepted both, though files had
been touched.

**Fix.** That write is flushed before any file is touched.

**Cost.** One more flush of the index for each job that changes the folder.

**Tests.** In `crates/folder/src/tests`: `mishaps.rs`.
