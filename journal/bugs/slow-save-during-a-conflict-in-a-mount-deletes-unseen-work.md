# A slow save during a conflict in a mount deletes unseen work

**Found by.** A tester, a model, with drawn runs of saves and kills.

**How it showed.** A save meets a colleague's unseen version, which keeps the name. The next save removes or moves that file, and halts until this step is saved.
Her version ends up only in the history.

**Cause.** The saver's own conflict copy takes the free name, so the new file overwrites one that he knows. Only a file that comes to an empty path
[went on with a halted save](save-that-halts-for-long-in-a-mount-deletes-unseen-work.md).

**Fix.** A write or a rename over a file also goes on with a halted save, if that file is this device's own and the writing program has not read it, or is unseen itself.
A program that has read it means to edit it, and the removal then stands. A version counts as deleted although other sides of its conflict live on.

**Cost.** Whoever settles a conflict by removing her side unread, and then overwrites his own without reading it, gets hers back once.

**Test.** [`slow-save-during-a-conflict-in-a-mount-deletes-unseen-work`](../../tests/cases/mount/slow-save-during-a-conflict-in-a-mount-deletes-unseen-work.py).
