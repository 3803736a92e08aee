# A deletion was published ahead of what replaced it

**Found by.** The tester of folders, a model.

**How it showed.** Colleagues lost Git's loose objects before the pack came, a file whose early conflict copy was
deleted, and an open database whose folder was renamed.

**Cause.** Deletions went in jobs of their own, with no regard for saves that were slow or waiting.

**Fix.** A deletion waits for its file's new place, for the change that its conflict copy lost to, and for files that
replace it by name. Git's refs wait for its objects. Receivers keep the same order. See [the
design](../half-changes.md).

**Cost.** Such a deletion stays queued as long as the other file does. A commit takes two manifests.

**Tests.** In `tests/cases`: `git-gc-on-slow-link-breaks-colleagues-repository`,
`deleting-early-conflict-copy-deletes-the-file`, `renaming-folder-deletes-open-database`. In
`crates/folder/src/tests`: `halves.rs`.
