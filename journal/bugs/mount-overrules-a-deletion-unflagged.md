# A mount overrules a deletion, and flags nothing

**Found by.** A tester, a model, who ran [the folder's cases in a mount](../folder-cases-in-a-mount.md).

**How it showed.** An edit or a rename met a colleague's deletion. The file stayed, and `status` listed no conflict.

**Cause.** A mount lists only conflict copies.

**Fix.** For the paths that were read or written in it, the mount asks the history what the folder asks: whether this device's version stands beside a colleague's deletion.

**Cost.** `status` reads the history of each such file once, and again when it changes.

**Test.** [`mount-overrules-a-deletion-unflagged`](../../tests/cases/mount/mount-overrules-a-deletion-unflagged.py).
