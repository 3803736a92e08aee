# restore-during-a-move-deletes-only-copies

**Found by.** The tester of the operator's tools, a model, by restoring the only store at one request of a revocation after another.

**How it showed.** The store said 503 for 1, 5 or 15 s, or stalled for 5 s, and came back with a whole backup. `revoke` said `done`, and up to five of six files
were in no store. A store that hung up instead lost nothing. `store remove` loses files in the same way if the store that stays is restored.

**Cause.** The move in revocation/pieces.rs deletes an old copy on the word of a put that was acknowledged before the outage. The store client repeats the deletion by
itself, so the move never sees a failure. Only uploads compare the count of refusals (blobs/receipts.rs).

**Fix.** No look before the deletion can help, since the restore may come after it. So on a sole store a move keeps a blob's bytes until its
deletion is over. If the store has refused anything meanwhile, or the deletion took a second, it asks for the new copy and puts that again. And
when a read-back finds a deleted object served again, the piece's blobs are moved once more before anything is deleted a second time.

**Cost.** On a sole store a blob takes its room in memory until it is deleted, and for up to ten minutes of an outage that follows. A slow or rationed
store gets one more get for each blob.

**A second way in.** A move that was killed and run again found the new copy, and deleted the old name once more without holding the bytes. It now reads them,
and keeps them in the same way (revocation/pieces/sole.rs).

**A third.** A mover that was killed between such a deletion and the second put lost that blob. It now [keeps it on its disk](../escrow.md), and always asks for the new copy.

**Tests.** The case of this name, and `restore-during-a-resumed-move-deletes-only-copy`, which failed before the second fix.
`mover-killed-during-a-restore-loses-a-file` failed before the third.
