# A card believed a refilled mount point

**Found by.** A tester of the earlier fixes, a model.

**How it showed.** An admin refilled the empty folder, and the card took the mended share for proof of the place. The share on the disk still opened the pickup.

**Cause.** A card has no keys, so it can read neither markers nor an admin's suspicion.

**Fix.** Whoever gives a blank place a share first puts a [caveat](../places.md#every-claim-of-a-deletion) there, under a name that the card can derive. The
card deletes there, and does not count it.

**Cost.** One more get on each home.

**Tests.** The case of this name, which failed before the fix.
