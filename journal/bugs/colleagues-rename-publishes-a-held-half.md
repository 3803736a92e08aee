# colleagues-rename-publishes-a-held-half

**Found by.** A tester of the latest fixes, which is a model.

**How it showed.** Half a file from a killed restore was held. A colleague renamed its folder. The next `sync` exited 0, and the half
replaced the newer version for everyone, which is left only in the history. The user's own rename does the same.

**Cause.** folder/halves.rs keeps its verdict by path, and `doubt_halves` compares a file only with versions that had its present path.
It is new with holding such a half, which was fetched again at once before.

**Fix.** A file is compared with the versions of its document, whatever their paths, and also where the space no longer shows its
path. If it was moved here, the document is that of the file that left: one with its inode, or else one with its name, or one that
was held. That file's deletion waits for the verdict and is held with the half, so `deletions --undo` brings it back.

**Cost.** In the day after a restore, a new file is held too if it is the beginning of an old version at its path. Undoing takes back
the half's rename as well.

**Tests.** In `tests/cases`: `colleagues-rename-publishes-a-held-half` and `renaming-a-half-publishes-it`.
