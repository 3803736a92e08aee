# share-of-an-unfetched-file-gives-unseen-words

**Found by.** The testers of the mount and of moves, both models.

**How it showed.** `share` gave an outsider a colleague's save that the sharer had never had: for an evicted file, and for any file in a mount.

**Cause.** What the user meant was taken from the folder's disk. With no file there, the check was skipped.

**Fix.** `known_at` asks the folder or the mount, whichever the typed path is in. If neither has had the file, the catalogue's version from before the news
counts, and no link is updated to a colleague's version.

**Cost.** None measured.

**Tests.** The case of this name and `mount-shares-a-colleagues-unseen-save`, which failed before the fix. `share-in-a-mount-takes-what-its-user-has-had` keeps
ordinary use free of refusals.
