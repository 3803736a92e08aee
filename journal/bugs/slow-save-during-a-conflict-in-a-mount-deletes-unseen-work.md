# A slow save during a conflict in a mount deletes unseen work

**Found by.** A tester, a model, with drawn runs of saves and kills.

**How it shows.** A save meets a colleague's unseen version, which keeps the name. The next save removes or moves that file, and halts until this step is saved.
Her version ends up only in the history.

**Cause.** The saver's own conflict copy takes the free name, so the new file overwrites one that he knows. Only a file that comes to an empty path
[goes on with a halted save](save-that-halts-for-long-in-a-mount-deletes-unseen-work.md).

**Open.** No fix was tried. The overwrite looks just like the next edit after settling a conflict by removing her side.

**Test.** [`slow-save-during-a-conflict-in-a-mount-deletes-unseen-work`](../../tests/cases/slow-save-during-a-conflict-in-a-mount-deletes-unseen-work.py).
