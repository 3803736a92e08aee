# A read-only former home holds a cut-off

**Found by.** A tester, a model.

**How it showed.** A space had left an S3 bucket, which was not yet cleared, and its owner made that read-only. `revoke` of a laptop that had no share there stayed `pending`. Before, it said `cut off`.

**Cause.** A cut-off had begun to [try former homes](second-stores-key-undeletes-on-a-removed-one.md) for an undelete. It did without one that serves no gets. But that trial needs a put, and
one that served gets and refused puts failed the step for ever.

**Fix.** A former home that leaves the trial open counts as one that is out.

**Cost.** If such a store began to keep versions before the device deleted its share, and the key can read them, `cut off` misses that, as it does for one that is out. `done` still waits for the store.

**Test.** The case of this name, which failed before the fix. [Another](../../tests/cases/credentials/cut-off-misses-a-trash-on-a-read-only-former-home.py) shows that `cut off` names such a store.
