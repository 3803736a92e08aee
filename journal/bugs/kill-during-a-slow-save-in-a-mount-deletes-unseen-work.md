# A kill during a slow save in a mount deleted unseen work

**Found by.** A tester, a model, with drawn runs of saves and kills. It came with [another fix](slow-saves-by-one-backup-name-in-a-mount.md), and was in no release.

**How it showed.** A script saved over a colleague's unseen version by way of a backup, and Cranny was killed while that was on its way. The script's next save
left her version only in the history, or brought back the one before hers.

**Cause.** When a save begins, the new file stops sparing a version that its backup keeps, and programs then count as knowing that version. Only the second half
was stored. After the kill, they counted as having read hers.

**Fix.** What programs know is fitted to each draft as that is read from the spool.

**Cost.** One more read of the spool at a start, for each draft that spares a version.

**Test.** [`kill-during-a-slow-save-in-a-mount-deletes-unseen-work`](../../tests/cases/mount/kill-during-a-slow-save-in-a-mount-deletes-unseen-work.py).
