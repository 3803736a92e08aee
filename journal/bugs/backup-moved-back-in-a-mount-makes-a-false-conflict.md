# A backup that is moved back in a mount makes a false conflict

**Found by.** A model that tested the fix for [an ignored file that is moved back](ignored-file-moved-back-in-a-mount-is-published.md), which brought it.

**How it showed.** A new file was at once renamed to `NAME~`, and another was saved as `NAME`. Moving the backup over that made a conflict copy, with no colleague at work.

**Cause.** A file that leaves a path before the rules have been asked remembers it as one where it was kept back. On its return it then replaces nothing.

**Fix.** When the rules are asked about a file, it forgets the earlier paths that they allow.

**Test.** [The case of this name](../../tests/cases/mount/backup-moved-back-in-a-mount-makes-a-false-conflict.py).
