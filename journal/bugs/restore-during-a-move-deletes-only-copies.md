# restore-during-a-move-deletes-only-copies

**Found by.** The tester of the operator's tools, a model, by restoring the only store at one request of a revocation after another.

**How it showed.** The store said 503 for 1, 5 or 15 s, or stalled for 5 s, and came back with a whole backup. `revoke` said `done`, and up to five of six files
were in no store. A store that hung up instead lost nothing. `store remove` loses files in the same way if the store that stays is restored.

**Cause.** The move in revocation/pieces.rs deletes an old copy on the word of a put that was acknowledged before the outage. The store client repeats the deletion by
itself, so the move never sees a failure. Only uploads compare the count of refusals (blobs/receipts.rs).

**Fix.** None yet.

**Tests.** The case of this name.
