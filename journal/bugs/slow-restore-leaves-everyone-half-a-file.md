# slow-restore-leaves-everyone-half-a-file

**Found by.** The tester of the client on a reporter's laptop, a model.

**How it showed.** A backup program wrote an old report over the newer one that `run` had just fetched, and stalled
halfway. The half was published. Once the file was whole, it was replaced by that half, so every device ended with a cut
file. The newer version is left only in the history.

**Cause.** folder/latecomers.rs `latecomers` knows a restored file only by its final size and time, so one that is still
being written is saved as an edit. The whole file then matches a superseded version, gets its record, and is brought up
to date with the half: `is_own_doing` looks only at direct parents.

**Fix.** It is open.

**Tests.** In `tests/cases`: `slow-restore-leaves-everyone-half-a-file`, which is expected to fail.
