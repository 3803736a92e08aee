# On exFAT, an interrupted copy is saved once its folder is renamed

**Found by.** A tester, a model, that read [the copy into place](save-before-a-rename-is-overwritten-on-exfat.md).

**How it showed.** `sync` was killed between creating a colleague's file and writing it. The user renamed its folder. The next `sync` saved the empty file under the new path, and every device got it.
It held the old path's deletion and exited 75, so nothing was lost. Renaming the file itself does the same.

**Cause.** `take_back_copy` in disk/copying.rs looks only at the path that the download was meant for. Anywhere else, what the copy left is a new file.

**Ended** with the copy itself: [nothing is downloaded to such a disk](../unsafe-disks.md).
