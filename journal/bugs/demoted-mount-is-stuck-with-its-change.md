# A demoted device's mount was stuck with its change

**Found by.** The tester of the mount, a model.

**How it showed.** The path never showed newer versions, and `rm` was refused.

**Cause.** The draft could be neither saved nor removed.

**Fix.** As in a folder, the file moves aside and is listed. It can be removed. Unsaved moves and removals are given up.

**Cost.** None.

**Tests.** [`demoted-mount-is-stuck-with-its-change`](../../tests/cases/mount/demoted-mount-is-stuck-with-its-change.py).
