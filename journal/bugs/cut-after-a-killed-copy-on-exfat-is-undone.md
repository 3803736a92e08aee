# On exFAT, a cut after an interrupted copy is undone

**Found by.** A tester, a model, that read [the copy into place](save-before-a-rename-is-overwritten-on-exfat.md). That fix brought it in.

**How it showed.** `sync` was interrupted after a colleague's text had reached its path, whole. The user cut its last line. The next `sync` put that line back and exited 0, with no conflict.
Ctrl-C is enough: in 9 of 10 downloads of 80 small files it left one to three such files. A build from before the copy lost no cut in 10.

**Cause.** `take_back_copy` in disk/copying.rs took any start of the staged file for a copy that was cut short, and deleted it. The staged file keeps its mark until the copy is flushed and read back.

**Fix.** Only the whole file, or a start that ends with a page of 4,096 bytes, is taken back, since the kernel hands a write over in pages. Any other stays, as an edit.
Another mark right after the write would have left the gap of the write itself.

That still put back a file that its user had emptied, or cut to whole pages. Keeping those too would have made an empty conflict copy of each file that a kill caught before its write.

**Ended** with the copy itself: [nothing is downloaded to such a disk](../unsafe-disks.md).
