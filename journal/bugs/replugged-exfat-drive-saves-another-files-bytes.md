# After a kill, a replugged exFAT drive saves another file's bytes

**Found by.** A model that tested the copy into place, by interrupting `sync` at random.

**How it showed.** `sync` was interrupted while it replaced files, and the drive was plugged in again. The next `sync` saved one document's bytes under another's name, as this device's edit.
The colleague's version became the other side of a conflict. The code from before the copy into place did the same.

**Cause.** To end the interrupted job, the old file was looked for in the staging directory by its inode, and put back. That driver numbers inodes anew at each mount, so this found some other staged file.

**Fix.** Off a local disk, a staged file must also have the size and time that were recorded, and an old one the name that was made for it. One that is not found is fetched again.

**Test.** [The case of this name](../../tests/cases/folder/replugged-exfat-drive-saves-another-files-bytes.py).
