# remounted-drive-changes-everyones-modes

**Found by.** The tester of the clients, a model.

**How it showed.** Mounting an exFAT drive with other options changes every file's permissions on every device. Such a
drive keeps no permissions, and shows those of its mount options. Ben's is mounted once with `umask=022` and then with
`umask=0`, as by hand and by the desktop. Cranny takes that for a `chmod` of each file, so Ana's private file becomes
readable by all, and able to run.

**Cause.** `plan_unedited` takes the mount's new permissions for the user's change.

**Fix.** It is open. No fix has been tried.

**Tests.** In `tests/cases`: `remounted-drive-changes-everyones-modes`, which is expected to fail.
