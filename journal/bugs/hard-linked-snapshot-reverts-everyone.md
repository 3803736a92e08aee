# A snapshot of hard links reverts everyone

**Found by.** The tester of the clients and connectors, a model.

**How it showed.** A snapshot that `cp -al` had made was moved into the folder's place. A colleague's later edit was reverted and their new file
deleted, for everyone. Both stay in the history.

**Cause.** `Tree::date` rewrites `.cranny/age` in place, so the snapshot always has the present age, in the very inode that it was written to.
Fetched files are new inodes, which the snapshot lacks.

**Fix.** None, and none was tried. A snapshot that is copied back, and not moved, is known for a copy.

**Tests.** The open case of this name.
