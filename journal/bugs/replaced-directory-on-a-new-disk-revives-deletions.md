# A replaced directory on a new disk revives deletions

**Found by.** The second tester of recent fixes to restored laptops, a model.

**How it showed.** The home and folder were moved with `cp -a`. The user deleted a directory and gave its name to another. The next sync fetched the deleted files into
that one, and also a file that was deleted elsewhere. It came with [the check of inexact backups](restored-laptop-is-taken-for-a-snapshot.md).

**Cause.** A renamed directory keeps the time that the copy gave it. So `is_left_out` in folder/inexact.rs takes the files for left out of the backup, and all that is missing is fetched.

**Fix.** None, and none was tried.

**Tests.** The open case of this name.

**Since then.** [Holding](../holds.md) has replaced this guess, and closed the cases that it left open.
