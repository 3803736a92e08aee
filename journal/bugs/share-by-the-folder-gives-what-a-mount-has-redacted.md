# Sharing by the folder's path gave what a mount had redacted

**Found by.** The tester of the clients, a model.

**How it showed.** The link had the text from before an unsaved edit. The page always sends the folder's path.

**Cause.** The mount's changes were awaited only for a path typed in the mount.

**Fix.** `share`, `share --web`, `unshare`, `restore` and the choice between two sides await them for either path. What was read in the mount counts as had.
Listing and fetching by the folder's path still do not wait, since one held file would stop the page from showing any.

**Cost.** Those commands may wait behind an upload.

**Test.** [`share-by-the-folder-gives-what-a-mount-has-redacted`](../../tests/cases/links/share-by-the-folder-gives-what-a-mount-has-redacted.py).
