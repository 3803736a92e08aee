# An undo in a mount left a project without its repository

**Found by.** A tester, a model, who ran [the folder's cases in a mount](../folder-cases-in-a-mount.md).

**How it showed.** A slow `rm -r` took `.git` first. `deletions --undo` exited 0, and brought back only the other files.

**Cause.** A repository's files came back only while the removal of its folder was still unsaved.

**Fix.** They also come back if it has lost its `HEAD`.

**Cost.** A repository that was slowly removed on purpose in the minute before comes back too.

**Test.** [`undo-in-a-mount-leaves-a-project-without-its-repository`](../../tests/cases/mount/undo-in-a-mount-leaves-a-project-without-its-repository.py).
