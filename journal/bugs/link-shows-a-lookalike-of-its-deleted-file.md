# A link showed a lookalike of its deleted file

**Found by.** The tester of recent fixes to folders and links, which is a model.

**How it showed.** A shared letter was deleted or moved away, and a letter to someone else was written from the same form in the same
sync. The first one's link gave the second, with no warning.

**Cause.** `find_heir` in the folder's `descent.rs` takes a new file with four fifths in common for a save and a rename, and lets the link
follow it. It came with [the fix that asks for proof](link-shows-office-file-moved-over-it.md). Before, the link said that its file was deleted.

**Fix.** None yet.

**Tests.** The case of this name.
