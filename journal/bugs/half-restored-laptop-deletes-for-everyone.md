# half-restored-laptop-deletes-for-everyone

**Found by.** The tester of the client on a reporter's laptop, a model.

**How it showed.** The home and the folder's marker were back from a fresh backup when `run` started. The five files
that were yet to come were deleted on every device. They return only if the restore goes on to write them.

**Cause.** folder/adoption.rs `is_copied_alone` is false once the home is a copy too, so `adopt_if_of_other_age` adopts
nothing, and a missing file counts as the user's deletion.

**Fix.** Deleting a file changes its directory. If a missing file's directory has not changed since the backup program
last made a file, the restore is unfinished, and the folder is adopted. Adopting every copied folder was rejected: it
would undo the renames and deletions that follow a finished restore.

**Cost.** The first pass over a copied folder looks at every path once more. A deletion made during the restore, or
within 10 ms of its end, comes back. A restore that broke off is missed if something else has since changed each
directory that lacks a file.

**Tests.** In `tests/cases`: `half-restored-laptop-deletes-for-everyone`, `restored-laptop-keeps-its-deletions`.
