# `unshare` misses a link that has just been moved onto its path

**Found by.** The tester of clients and connectors, a model, by reading `unshare`.

**How it showed.** One shared draft was moved over another, and `unshare` of that name came before any sync. It said "no link opens
story.txt now". The moved draft's link went on, and showed later edits.

**Cause.** `unshare` saves local changes only if the catalogue has no link at that path. Here it had the replaced file's.

**Fix.** It also ends the links of the file that is on the disk there, which it knows by its inode. Saving first could have shown
an unsaved edit to the holders of the link that was to end.

**Cost.** None.

**Tests.** The case of this name.
