# `evict` blames another device for its user's move

**Found by.** The second tester of recent fixes to folders and links, a model.

**How it showed.** A file was moved out of a folder, and a new one took its name. `evict` of the folder removed what it should, and then exited 1, since
"another device has moved" a file.

**Cause.** `copies_within` in the folder's `choose.rs` takes any file at a recorded path for the recorded one. It came with
[the fix for a colleague's move](evict-misses-folder-that-was-renamed.md).

**Fix.** A file that had left its path before the news were read, and is found at the new one by its inode, is its user's own move.

**Cost.** None.

**Tests.** The case of this name.
