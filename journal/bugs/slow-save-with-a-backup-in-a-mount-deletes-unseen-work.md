# A slow save with a backup in a mount deleted unseen work

**Found by.** The tester of the clients, a model.

**How it showed.** An editor moved a colleague's unseen version to `NAME.bak`, wrote for 2 s, and removed the backup. There was no conflict copy.

**Cause.** A version that had rested under another name was taken to be kept there.

**Fix.** A backup's name does not count. Under any other name, the first removal of such a file is given up if it is still unseen.

**Cost.** An editor that keeps its backup now leaves a conflict copy too.

**Tests.** [`slow-save-with-a-backup-in-a-mount-deletes-unseen-work`](../../tests/cases/mount/slow-save-with-a-backup-in-a-mount-deletes-unseen-work.py),
[`halting-save-in-a-mount-deletes-unseen-work`](../../tests/cases/mount/halting-save-in-a-mount-deletes-unseen-work.py).
