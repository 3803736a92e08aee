# A restored home deleted a file that had never arrived

**Found by.** The folder's random test with mishaps, seed 70289.

**How it showed.** A device was killed twice while it fetched a file, and lost power. Its home was then restored from a
backup of that time. It deleted the file for everyone.

**Cause.** An intent that came to nothing ended with no change of age, so a copy of the index that still had it passed
for current. Its download was gone and its witness was not, which reads as a file that arrived and was deleted.

**Fix.** The age changes whenever an intent ends.

**Cost.** Two more durable writes for a job that placed nothing.

**Tests.** In `crates/folder/src/tests/mishaps.rs`: `mishaps_that_once_failed_change_nothing`. No case shows it on the
real program.
