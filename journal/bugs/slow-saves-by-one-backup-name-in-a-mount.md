# Slow saves by one backup name went wrong in a mount

**Found by.** A tester, a model, with drawn runs of saves over a colleague's unseen versions. New runs of `mv FILE old; echo text > FILE; sleep 1; rm old`
and its like, with kills and 500 ms stores, failed 10 times in 72.

**How it showed.** An unseen version was in no folder, a removed backup came back, or the user's own last save became a conflict copy.

**Cause.** An unseen version whose backup was removed stayed under the backup's name, by a mark on that path. The next save by way of that name took the mark
for its own. A kill lost the mark, and a move that was saved before the new file came never set it. And once the move was sent, the new file no longer counted as seen.

**Fix.** Such a version moves to a conflict copy's name, so the backup's is free. The spool [remembers](save-that-halts-for-long-in-a-mount-deletes-unseen-work.md) which save has moved it.
What programs know of the new file follows the version that it goes on from.

**Cost.** None beyond that fix's.

**Test.** [`slow-saves-by-one-backup-name-in-a-mount`](../../tests/cases/mount/slow-saves-by-one-backup-name-in-a-mount.py).
