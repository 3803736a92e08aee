# remounted-drive-changes-everyones-modes

**Found by.** The tester of the clients, a model.

**How it showed.** Mounting an exFAT drive with other options changes every file's permissions on every device. Such a
drive keeps no permissions, and shows those of its mount options. Ben's is mounted once with `umask=022` and then with
`umask=0`, as by hand and by the desktop. Cranny takes that for a `chmod` of each file, so Ana's private file becomes
readable by all, and able to run.

**Cause.** Any difference from the recorded permissions counted as the user's `chmod`, also in an edit or a move.

**Fix.** When they differ, Cranny tries a `chmod` on a file in `.cranny`. If the disk does not keep it, the version's
permissions stay.

**Cost.** FAT's read-only flag does not sync. A file that is new on such a drive still gets the mount's permissions.

**Tests.** In `tests/cases`: `remounted-drive-changes-everyones-modes`.
