# A mount overrules a deletion, and flags nothing

**Found by.** A tester, a model, who ran [the folder's cases in a mount](../folder-cases-in-a-mount.md).

**How it showed.** An edit or a rename met a colleague's deletion. The file stayed, and `status` listed no conflict.

**Cause.** A mount lists only conflict copies.

**Open.** No fix was built. It needs a record of such saves, as the folder keeps.

**Test.** [`mount-overrules-a-deletion-unflagged`](../../tests/cases/mount-overrules-a-deletion-unflagged.py).
