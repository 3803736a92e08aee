# `restore` exited 0 over a mount's held damage

**Found by.** The tester of the clients, a model.

**How it showed.** It found nothing to do, while 30 files stayed deleted or noise in the mount.

**Cause.** It looked at the mount only for a path typed there.

**Fix.** It saves the mount's changes first, or exits 75. `undo` saves them too, and `deletions` takes the mount's top.

**Cost.** Held changes must be answered first.

**Test.** [`restore-exits-0-over-a-mounts-held-damage`](../../tests/cases/mount/restore-exits-0-over-a-mounts-held-damage.py).
