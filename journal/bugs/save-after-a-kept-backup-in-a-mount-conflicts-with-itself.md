# A save in a mount conflicted with its own last one

**Found by.** A tester, a model, with drawn saves, renames and kills.

**How it showed.** An unseen version was renamed, and a new file took its place. The next save of that made a conflict copy.

**Cause.** The rename changed what the draft went on from, so its receipt no longer matched what its writer knew.

**Fix.** A receipt for a file that was made in the mount always counts as seen there.

**Cost.** None.

**Test.** [`save-after-a-kept-backup-in-a-mount-conflicts-with-itself`](../../tests/cases/mount/save-after-a-kept-backup-in-a-mount-conflicts-with-itself.py).
