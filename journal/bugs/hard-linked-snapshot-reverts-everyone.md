# A snapshot of hard links reverts everyone

**Found by.** The tester of the clients and connectors, a model.

**How it showed.** A snapshot that `cp -al` had made was moved into the folder's place. A colleague's later edit was reverted and their new file
deleted, for everyone. Both stay in the history.

**Cause.** `Tree::date` rewrote `.cranny/age` in place, so the snapshot always had the present age, in the very inode that it was written to.
Fetched files are new inodes, which the snapshot lacks.

**Fix.** If the age file has a second name, a new file is written and renamed over it. The snapshot keeps the old age, and is adopted like any backup.

**Cost.** The first dating after such a snapshot needs room for one small file. A snapshot that this version has not synced after still shares its age.

**Tests.** The case of this name.
