# A card misses a space if its store goes back after the theft

**Found by.** The model that fixed [a restore before the theft](card-exits-0-after-its-store-went-back.md), as what that fix leaves.

**How it showed.** The card exits 0 and lists only the spaces that its store knew at the backup. The laptop goes on in a later one.

**Cause.** Only the device knows how long the log was, and it no longer runs for its owner.

**Still open.** If the card's store is the only one that it knows, no client can tell. Otherwise the device could leave the log's length on its spaces' homes. That was not tried.

**Tests.** The case of this name, which is expected to fail.
