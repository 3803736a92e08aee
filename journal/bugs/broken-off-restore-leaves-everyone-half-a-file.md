# broken-off-restore-leaves-everyone-half-a-file

**Found by.** The model that fixed `slow-restore-leaves-everyone-half-a-file`, by reading.

**How it showed.** A backup program began to write an old report over the newer one that had just been fetched, and was
killed. The half replaced the newer version for everyone, which is left only in the history.

**Cause.** Once closed, the half has a new time and matches no version, just like an edit.

**Fix.** It is open. Only its bytes tell: it is the beginning of a stored version. Checking that takes a download for each
file that shrinks in the day after a restore, and would undo a user's deletion of a file's last paragraph. It was not tried.

**Tests.** In `tests/cases`: `broken-off-restore-leaves-everyone-half-a-file`, which is expected to fail.
