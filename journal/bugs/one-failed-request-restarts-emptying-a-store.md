# One failed request starts the emptying of a store again

**Found by.** The tester of the operator's tools, a model, by reading the [fix for a restore during `store remove`](restore-during-store-remove-loses-moved-files.md).

**How it showed.** Of two stores, the one that was leaving failed one request in 500, and its repeat. `store remove` made 57,000 deletions for 609 objects in 90 s,
and exited 75. The second release made 641 and finished, and so did a removal of one store of three. With one request in ten failing at random, four runs of 30 s
did not finish a space of 409 objects, which took the second release 9 s.

**Cause.** `empty_leaving_stores` in revocation/pieces/sole.rs goes over all 256 pieces, and notes only that all have passed, in memory. So one request that
fails, or the end of the process, loses all of its progress. The larger the space, the rarer a failure that is enough. Every later move waits behind this one.

**Fix.** The admin notes each piece that has passed in its database, and a later pass or run takes only the others. The case then makes 643 deletions.

**Cost.** Up to 256 small writes to the database for each such move.

**Tests.** The case of this name.
