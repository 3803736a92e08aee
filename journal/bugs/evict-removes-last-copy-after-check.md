# evict-removes-last-copy-after-check, save-reuses-chunks-that-check-found-lost

**Found by.** The tester of folders, a model, and the tester of the operator's tools, a model.

**How it showed.** `check` named a lost file. `status` then said `SAFE`, `evict` removed the only copy, and a save built
on the lost chunks.

**Cause.** Losses were kept in memory, and `evict` asked only whether the manifest had been acknowledged.

**Fix.** Any read records a loss on disk (`blobs/losses.rs`), which `status`, saves and the tally of `travel --offline`
go by. `evict` and `travel` share one test, which downloads and verifies the stored version.

**Cost.** `evict` downloads what it removes. It needs the stores, and a lender for vaulted files. The home has one more
table.

**Tests.** In `tests/cases`: `evict-removes-last-copy-after-check`, `save-reuses-chunks-that-check-found-lost`. In the
simulator: `a_blob_that_is_lost_is_reported_and_holds_no_revocation_up`.
