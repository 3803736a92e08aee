# A power cut left the index ahead of the files

**Found by.** The tester of stress, a model.

**How it showed.** After `SAFE` and a power cut, a saved file was deleted for everyone, zeros passed for saved text,
or a colleague's `chmod` was taken back.

**Cause.** Only downloads were flushed. The user's own files, and changed attributes, were recorded durably while they
were only in memory.

**Fix.** Whatever the index is about to record is flushed first, in one place (`Shared::secure`): saves, deletions,
adopted files, retouches and recovered intents.

**Cost.** A save waits for a flush of its files and their folders or, above 32 paths, of their whole disk.

**Tests.** In `tests/cases`: `power-cut-deletes-saved-file`, `power-cut-zeros-kept-as-saved`,
`power-cut-reverts-colleagues-chmod`. In `crates/folder/src/tests`: `mishaps.rs`, on the drive of `drive.rs`.
