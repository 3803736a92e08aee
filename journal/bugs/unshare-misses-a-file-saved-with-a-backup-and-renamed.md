# `unshare` misses a file that was saved with a backup and renamed

**Found by.** A tester, a model.

**How it showed.** A shared file was edited with `sed -i.bak` and renamed before a sync. `unshare` on the new name exited 0, and the link still opened.

**Cause.** By reading: the folder sees the shared file moved to `.bak`, and a new file. The link goes with the backup, and nothing ties the new file to it.

**Open.** No fix was tried. The two differ in name, bytes and document, so only their likeness could tell. A mount sees each step, and ends the link.

**Test.** The open case of this name.
