# `get`, `evict` and `restore` took a database without its log

**Found by.** The tester of folders, a model, found `get`. The others were found by listing the callers.

**How it showed.** The database lacked committed rows, and `status` was in sync.

**Cause.** The commands named one path.

**Fix.** A wish for either file is one for both. A restore brings back the log of that version, and removes
the present one.

**Cost.** Restoring a file whose size is a multiple of 512 bytes reads the whole catalogue once more.

**Tests.** In `tests/cases`: `get-parts-database-from-its-log`. In `crates/folder/src/tests`: `databases.rs`.
