# `status` called the disk full for a file that fits

**Found by.** The testers of folders and of open leads, both models.

**How it showed.** It did so for a sparse file, and for a download that had its room already.

**Cause.** It compared the whole size with the room.

**Fix.** It shares the download's own sum.

**Cost.** None.

**Tests.** The case of this name.
