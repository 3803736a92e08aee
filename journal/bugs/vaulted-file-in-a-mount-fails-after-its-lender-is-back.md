# A vaulted file failed in a mount after its lender was back

**Found by.** The [trial of the mount](../trial-of-the-mount.md), by a model.

**How it showed.** Reads gave I/O errors for 10 s more.

**Cause.** After an unanswered ask, fetches fail at once for 10 s, so that a search does not wait for each file. Nobody called the lender meanwhile.

**Fix.** After a mount's failed fetch, the lenders are called for those 10 s, and an answer ends them.

**Cost.** The requests of one more ask. A read still fails until the woken lender has answered.

**Test.** [`vaulted-file-in-a-mount-fails-after-its-lender-is-back`](../../tests/cases/mount/vaulted-file-in-a-mount-fails-after-its-lender-is-back.py).
