# An undo in a mount left noise that a colleague had renamed

**Found by.** A tester, a model, who ran [the folder's cases in a mount](../folder-cases-in-a-mount.md).

**How it showed.** `deletions --undo` exited 0, and 15 files stayed noise.

**Cause.** A change was taken back only while it was its document's last version.

**Fix.** A last version with the same bytes counts too, at whatever path.

**Cost.** None.

**Test.** [`undo-leaves-noise-in-a-renamed-folder@ben`](../../tests/cases/history/undo-leaves-noise-in-a-renamed-folder.py).
