# folders-web-link-gives-a-colleagues-merged-words

**Found by.** The tester of clients and connectors, a model.

**How it showed.** A folder's link gave a colleague's words that the command itself had just merged in, and files that the sharer had just deleted. A database's
link gave rows that were deleted in its log.

**Cause.** The check that the sharer knew each file passed any version that this device had signed, took a deleted file for one that was never fetched, and
looked at no log.

**Fix.** `known_at` says what the user has at a path, for files and folders alike, before any news is read. New files are hashed too, so the exception for own
versions is gone. A missing file and a changed log count as unsaved.

**Cost.** New files are read once more.

**Tests.** The case of this name, `folders-web-link-gives-a-file-that-was-taken-out` and `share-gives-rows-that-were-deleted-in-the-log`. Each failed before the
fix.
