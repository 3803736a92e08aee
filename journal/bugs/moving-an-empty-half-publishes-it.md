# Moving an empty half publishes it

**Found by.** The second tester of recent fixes to folders and links, a model.

**How it showed.** A killed restore left an empty file, and its user moved that to another folder before the next sync. The document was deleted for
everyone, and the empty file saved. It was the same if the restore had made the file's folder anew, and the user renamed that. The history keeps the text.

**Cause.** `trace` in the folder's `halves.rs` ties an empty file to a vanished namesake only if that one's folder is gone, and its own is older than the
record. It came with [the fix for a new empty file](moved-folder-holds-a-new-empty-file.md), which looks much the same on the disk.

**Fix.** That rule is undone, since a held file does less harm than a deleted document.

**Cost.** The bug that it fixed is open again.

**Tests.** The case of this name.
