# A link showed a lookalike of its deleted file

**Found by.** The tester of recent fixes to folders and links, which is a model.

**How it showed.** A shared letter was deleted or moved away, and a letter to someone else was written from the same form in the same
sync. The first one's link gave the second, with no warning.

**Cause.** `find_heir` in the folder's `descent.rs` takes a new file with four fifths in common for a save and a rename, and lets the link
follow it. It came with [the fix that asks for proof](link-shows-office-file-moved-over-it.md). Before, the link said that its file was deleted.

**Fix.** Such a file continues the document in doubt, so the link keeps its last version until `share`.

**Cost.** A save and a rename between two syncs look the same on the disk, so they need `share` too. The two `saving-and-renaming` cases
expected the link to follow by itself, and now expect that. The link of a deleted file can go on showing its last version.

**Tests.** The case of this name, which failed before the fix.
