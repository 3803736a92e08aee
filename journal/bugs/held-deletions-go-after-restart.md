# The brakes forgot what they held

**Found by.** The tester of folders, a model.

**How it showed.** A restart, a `get`, or `deletions --undo` itself published held changes once 20 or fewer were left,
and each `sync` let 20 more overwrites go.

**Cause.** What was held and what had lately passed lived in memory.

**Fix.** Both brakes keep that in the index (`brake.rs`), durably before any job of the round starts. What `status`
shows as held is held from then on, and a held overwrite that is renamed or deleted stays held.

**Cost.** One more flush in a round that deletes or destroys files. Deletions by several commands within 10 s now add
up.

**Tests.** In `tests/cases`: `held-deletions-go-after-restart`, `held-overwrites-go-after-restart`,
`get-publishes-held-deletions`, `each-sync-leaks-large-files-past-overwrite-brake`. In `crates/folder/src/tests`:
`brakes.rs`, `mishaps.rs`.
