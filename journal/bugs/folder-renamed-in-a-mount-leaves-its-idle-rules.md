# A folder that was renamed in a mount left its idle rules behind

**Found by.** A tester, a model.

**How it showed.** A project's own rules ignored recordings, and it had none yet. It was renamed in a mount, and the next recording was published.

**Cause.** Rule files cannot follow, since that would put the new name on the disk. The rename was refused only if it uncovered a file that was there.

**Fix.** It is refused until each rule file has one in its new place, or that place is ignored.

**Cost.** A folder with its own rules takes that step before each rename.

**Test.** [`folder-renamed-in-a-mount-leaves-its-idle-rules`](../../tests/cases/mount/folder-renamed-in-a-mount-leaves-its-idle-rules.py).
