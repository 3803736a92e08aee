# A command that waited took in later work

**Found by.** The testers of folders and of open leads, both models.

**How it showed.** Behind a long download, `deletions --undo` discarded files that were overwritten after it was given, and `restore --at
--remove-newer` deleted new ones. The page's dialog compared only counts.

**Cause.** Each decided what it concerned after the wait.

**Fix.** An answer carries the changed paths and stamps of its first look, and the page a digest of those. A restore notes the disk and the catalogue
first, and spares what differs in both.

**Cost.** One more look at the changed files, or at the restored folder.

**Tests.** In `tests/cases`: `waiting-undo-discards-later-work`, `waiting-restore-removes-later-work`.
