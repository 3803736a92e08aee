# A file that was moved into a folder of its old name lost its history

**Found by.** The tester of other testers' leads, a model.

**How it showed.** 12 MB went down and up, as a new document.

**Cause.** Only an empty path counted as the source of a move.

**Fix.** A path that is a folder now counts too, unless the move waits for another, which could wait for that folder.

**Cost.** None.

**Tests.** [`file-moved-under-its-own-name-in-a-mount-loses-its-history`](../../tests/cases/mount/file-moved-under-its-own-name-in-a-mount-loses-its-history.py).
