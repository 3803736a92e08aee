# A save that had waited counted before it was asked for, or with one copy

**Found by.** The tester of the gates for blobs, a model.

**How it showed.** Stores got new disks while a manifest was queued. `run` then put it, and `status` said `in-sync` for 10 s while no store had the file. If one store of three had kept it, `sync` said the same, and nobody made the other copies.

**Cause.** Only a save with a waiting caller asked for its blobs before it counted. And the asking stopped at as many pieces as a read needs.

**Fix.** The saved part of the chain ends before a manifest whose uploads this run has yet to ask for, and the outbox's duty asks at once. A blob that shows fewer pieces than a save needs is noted as short of copies.

**Cost.** One more small get for each blob of a save that has waited.

**Tests.** `run-calls-a-queued-save-saved-before-asking`, `queued-save-is-left-with-one-copy`.
