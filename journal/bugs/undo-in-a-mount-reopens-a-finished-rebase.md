# An undo in a mount reopened a finished rebase

**Found by.** A tester, a model, who ran [the folder's cases in a mount](../folder-cases-in-a-mount.md).

**How it showed.** After `deletions --undo`, Git was in the middle of a rebase again.

**Cause.** [The folder's fix](undo-reopens-a-finished-rebase.md) had not reached the mount.

**Fix.** The same rule holds there.

**Cost.** The same as in a folder.

**Test.** [`undo-reopens-a-finished-rebase@ana`](../../tests/cases/history/undo-reopens-a-finished-rebase.py).
