# A file that was replaced after a power cut became a conflict copy

**Found by.** The folder's random test of mishaps. A model ran it.

**How it showed.** A device that had once been restored was killed twice and lost power. Before it ran again, its user moved a new file over
one that was up to date. Both were kept, the new one as a conflict copy. Nothing was lost.

**Cause.** Not traced. The new file was saved with no parent.

**Fix.** None yet, and none was tried.

**Tests.** `FOLDER_FIRST_SEED=730120 FOLDER_SEEDS=1 cargo test -p cranny-folder random_mishaps` fails.
