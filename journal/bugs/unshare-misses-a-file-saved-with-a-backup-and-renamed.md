# `unshare` misses a file that was saved with a backup and renamed

**Found by.** A tester, a model.

**How it showed.** A shared file was edited with `sed -i.bak` and renamed before a sync. `unshare` on the new name exited 0, and the link still opened.

**Cause.** By reading: the folder sees the shared file moved to `.bak`, and a new file. The link goes with the backup, and nothing ties the new file to it.

**Fix.** `unshare` fails and names the link, if one device gave its file a backup's name within an hour of beginning the named one.

**Cost.** It may name such a link for an unrelated new file. A backup that is kept in another folder is not recognised.

**Test.** [`unshare-misses-a-file-saved-with-a-backup-and-renamed`](../../tests/cases/links/unshare-misses-a-file-saved-with-a-backup-and-renamed.py).
