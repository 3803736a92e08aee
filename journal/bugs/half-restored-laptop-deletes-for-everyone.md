# half-restored-laptop-deletes-for-everyone

**Found by.** The tester of the client on a reporter's laptop, a model.

**How it showed.** The home and the folder's marker were back from a fresh backup when `run` started. The five files
that were yet to come were deleted on every device. They return only if the restore goes on to write them.

**Cause.** folder/adoption.rs `is_copied_alone` is false once the home is a copy too, so `adopt_if_of_other_age` adopts
nothing, and a missing file counts as the user's deletion.

**Fix.** It is open.

**Tests.** In `tests/cases`: `half-restored-laptop-deletes-for-everyone`, which is expected to fail.
