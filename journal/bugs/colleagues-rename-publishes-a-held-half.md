# colleagues-rename-publishes-a-held-half

**Found by.** A tester of the latest fixes, which is a model.

**How it showed.** Half a file from a killed restore was held. A colleague renamed its folder. The next `sync` exited 0, and the half
replaced the newer version for everyone, which is left only in the history. The user's own rename does the same.

**Cause.** folder/halves.rs keeps its verdict by path, and `doubt_halves` compares a file only with versions that had its present path.
It is new with holding such a half, which was fetched again at once before.

**Fix.** None yet. The versions of the file's document should count too, whatever their paths.

**Tests.** In `tests/cases`: `colleagues-rename-publishes-a-held-half`.
