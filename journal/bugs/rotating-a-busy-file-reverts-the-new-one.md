# Rotating a busy file reverted the new one

**Found by.** The tester of folders, a model.

**How it showed.** After `mv take.wav take-1.wav` under a writer, the new `take.wav` was replaced by old bytes.

**Cause.** The move failed, since its file kept changing, and the newcomer in the same manifest was saved without it.

**Fix.** `Space::save_tied` saves changes that share a path together or not at all. See [the
design](../half-changes.md).

**Cost.** The new file is not saved until the old one holds still for one read.

**Tests.** In `tests/cases`: `rotating-a-busy-file-reverts-the-new-one`.
