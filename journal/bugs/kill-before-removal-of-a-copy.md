# A file that was about to be removed was published as new after a kill

**Found by.** The random test of mishaps, seed 22406.

**How it showed.** A file that a colleague had moved came back under its old name.

**Cause.** The intent named the recorded inode, and the disk had a copy with another. After the kill the
removal passed for done.

**Fix.** An intent names the file that was found.

**Cost.** None.

**Tests.** In `crates/folder/src/tests`: `mishaps.rs`.
