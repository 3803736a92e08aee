# A renamed and edited file was removed before its new version came

**Found by.** The testers of folders and the vault, all models, independently.

**How it showed.** The old name went at once. After Ctrl-C a file that was held by `get` never came back, and with the
lender off the device waited for bytes that it had just thrown away.

**Cause.** A removal was paired with a fetch only if the bytes were equal.

**Fix.** It is paired with any fetch of its own document, lends that its chunks, and happens only once that is staged.
Until then it waits as `replacement`.

**Cost.** The old name stays during the download.

**Tests.** In `tests/cases`: `interrupted-sync-drops-fetched-file`, `rename-and-edit-drops-held-vaulted-file`. In
`crates/folder/src/tests`: `halves.rs`.
