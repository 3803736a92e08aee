# A rename while a fetch landed made two documents of one

**Found by.** The check `rename-during-autosave-false-conflict`, which failed now and then on a busy machine: in 25 of 100 runs
at a load of about 90.

**How it showed.** One person edited and another renamed. Both ended with the last edit under the old name, and an earlier
draft, with no history, under the new one.

**Cause.** The fetch of the edit had begun to change the disk, so the old path was its job's and had not been seen to vanish. The new
path was judged alone, as a new file. Only moves onto or away from a shared path waited for their other end.

**Fix.** The new path of any renamed file is judged together with its old one, and waits while a job has that. That left 3 failures in 68 runs at a load
of 200: a file that is renamed just after the swap is on no record yet. So while a landing file is missing, every new file waits. A log of each round then showed a third window: the job
ended after the round had failed to claim the old path, and before it asked whether that was busy. A path that is only marked now counts as busy.

**What is left.** In 5 of 200 runs at a load of 200, the check ended with one of the editor's own drafts as a conflict copy, after
several merges had crossed. Nothing was lost. That had [another cause](new-name-arrives-with-the-text-before-an-edit.md). The third window has no test of its own.

**Cost.** Such a rename is saved one grace period later. The old path gets one more look.

**Tests.** `tests/cases/folder/rename-while-a-fetch-lands-splits-the-file.py`, which slows the swap down so that the race is certain.
