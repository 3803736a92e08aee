# edit-that-begins-an-old-version-is-erased

**Found by.** A tester of recent fixes, a model.

**How it showed.** After a folder was moved to another disk, its user went back to the first sentence of an earlier draft. `sync`
exited 0 and put the later version in its place. Her text was nowhere.

**Cause.** folder/halves.rs `Beginning::verdict` calls such a file a half, which is fetched over with no copy. It is new with the
fix of `broken-off-restore-leaves-everyone-half-a-file`.

**Fix.** None yet. Holding it like a doubtful one, or keeping a conflict copy, would lose nothing.

**Tests.** In `tests/cases`: `edit-that-begins-an-old-version-is-erased`.
