# An undo left noise that a colleague's edit had crossed

**Found by.** A tester, a model.

**How it showed.** Some files were saved as noise before the brake closed, and a colleague edited them without having synced. `deletions --undo` exited 0, and left the noise as one side of each conflict, at times under the file's own name.

**Cause.** A folder looked only at the side that had the name. A mount took a change back only while its document had one live version.

**Fix.** Both find the damaged side wherever it shows. If another side goes on from the same version, the damaged one is removed.

**Cost.** None.

**Tests.** [`undo-leaves-noise-that-a-colleagues-edit-has-crossed`](../../tests/cases/folder/undo-leaves-noise-that-a-colleagues-edit-has-crossed.py), also in a mount.
