# edit-that-begins-an-old-version-is-erased

**Found by.** A tester of recent fixes, a model.

**How it showed.** After a folder was moved to another disk, its user went back to the first sentence of an earlier draft. `sync`
exited 0 and put the later version in its place. Her text was nowhere.

**Cause.** folder/halves.rs `Beginning::verdict` calls such a file a half, which is fetched over with no copy. It is new with the
fix of `broken-off-restore-leaves-everyone-half-a-file`.

**Fix.** No such file is fetched over any more. It is held like every doubtful one, until `deletions --confirm` or `--undo`.

**Cost.** After a killed restore, the user has to say `deletions --undo`.

**Tests.** The case of this name, which failed before the fix.
