# A mount revived a version that was read and removed

**Found by.** A tester, a model. It came with [another fix](save-that-halts-for-long-in-a-mount-deletes-unseen-work.md), and was in no release.

**How it showed.** An unseen version was removed, restored, read and removed again. A new file of that name brought it back as a conflict copy.

**Cause.** The first removal still counted as the beginning of a slow save.

**Fix.** Removing a file that the program knows ends any earlier removal at that path.

**Cost.** None.

**Test.** [`mount-revives-a-version-that-was-read-and-removed`](../../tests/cases/mount/mount-revives-a-version-that-was-read-and-removed.py).
