# upload-outlives-a-destroyed-drive

**Found by.** The tester of the operator's tools and the tester of compaction, each, a model.

**How it showed.** A file was called saved although its blobs had gone while its upload or its manifest waited: with a destroyed drive, a restore, or three disks that were replaced in turn.

**Cause.** An upload took a blob of an older epoch for moved without looking. A manifest that had waited was doubted only on a sole store.

**Fix.** Both now [ask for their blobs](../scrub.md#uploads-that-have-waited). The second question is not asked while the outbox is locked: proving a loss takes S, which on a drive would hold up a revocation's manifests for a minute. So others can see such a version for some seconds before its content is back. Having refills copy unfinished uploads would not have helped with a destroyed store.

**Cost.** One get for each blob of a save that has waited or met a change of keys. On a stale store that save returns up to S later.

**Tests.** In `tests/cases`: `upload-outlives-a-destroyed-drive`, `new-keys-hide-a-restore-from-an-upload` and `queued-save-outlives-its-copies`.
