# A killed download on exFAT leaves a rescued file

**Found by.** A model that tested the copy into place. `kill-during-a-copy-into-place-on-exfat-saves-half-a-file` failed whenever two of its versions fell in one second. They now differ in size.

**How it showed.** After a kill, a colleague's version arrived, and was also saved as `rescued.local-1`. Nothing was lost.

**Cause.** A download's name describes the file that it replaces, since a swap would put that there. A leftover passes for that file, written to since, if it has the same size and time, or
[after a new mount](replugged-exfat-drive-saves-another-files-bytes.md) the same inode.

**Fix.** On a disk that cannot swap, a download's name describes nothing.

**Test.** [The case of this name](../../tests/cases/folder/killed-download-on-exfat-leaves-a-rescued-file.py).
