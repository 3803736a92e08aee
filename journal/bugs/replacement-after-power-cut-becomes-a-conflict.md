# A file that was replaced after a power cut became a conflict copy

**Found by.** The folder's random test of mishaps. A model ran it.

**How it showed.** A device that had once been restored was killed twice and lost power. Before it ran again, its user moved a new file over
one that was up to date. Both were kept, the new one as a conflict copy. Nothing was lost.

**Cause.** The first run was killed between writing the folder's new age and flushing it. The second read that age, had the index accept only it and the next,
and was killed at the same step. The power cut brought back the age from before both. So the folder passed for a backup, and the replaced file lost its record.

**Fix.** `grow_older` keeps the earlier ages that the index accepts, until its own is flushed.

**Cost.** None.

**Tests.** The case of this name. It first showed in seed 730120 of the folder's `random_mishaps`.
