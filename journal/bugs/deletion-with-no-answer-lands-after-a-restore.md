# A deletion with no answer landed after a restore

**Found by.** A model that [read the proofs again](../second-reading-of-proofs.md). A developer, a model, showed it on the real program.

**How it showed.** A move's deletion of a photo's old copy got no answer, and was sent again and served. After `done` the only store went back to a backup, and the first deletion landed. No store had the photo.

**Cause.** The mover let the blob out of escrow S after the answered request. The engine did not even know of the other, since the store's client and its HTTP client each repeat a deletion.

**Fix.** All three count the deletions that got no answer or were given up. If a sole store's count grows during a blob's deletion, the blob stays in escrow for 16 minutes, about as long as Linux retransmits.
It is read again at doubling ages, and put back if it is gone. So is a blob that an earlier run has left. The end of that time is on disk, and only a look after it lets go.
After the first look the file gets another name, so that `travel` and `forget` need not wait.

**Cost.** About ten more reads of each such blob, and of those that were being deleted beside it. Each `sync` in that time reads them once. [At first](watched-blobs-hold-up-sync-and-leaving.md) it also waited S for that.

**What is left.** A deletion cannot be recalled, and has no bound, so only keeping the blob for good would be sure. The file is still lost if the deletion lands later, if the mover leaves or never runs again,
if its disk is full, or if such blobs take over half of a full escrow. Spaces with several stores keep nothing longer: one store's outage would have every blob watched, and a loss takes a restore and a late deletion on two.

**Tests.** The case `deletion-with-no-answer-lands-after-a-restore`.
