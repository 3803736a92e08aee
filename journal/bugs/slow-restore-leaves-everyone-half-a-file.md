# slow-restore-leaves-everyone-half-a-file

**Found by.** The tester of the client on a reporter's laptop, a model.

**How it showed.** A backup program wrote an old report over the newer one that `run` had just fetched, and stalled
halfway. The half was published. Once the file was whole, it was replaced by that half, so every device ended with a cut
file. The newer version is left only in the history.

**Cause.** folder/latecomers.rs `latecomers` knows a restored file only by its final size and time, so one that is still
being written is saved as an edit. The whole file then matches a superseded version, gets its record, and is brought up
to date with the half: `is_own_doing` looks only at direct parents.

**Fix.** While a restore may go on, a file that is open for writing and no longer than a version at its path stays
queued. Making `is_own_doing` look at all descendants was rejected: the old file would then replace an edit that its
user had made meanwhile. A half that a killed backup program leaves closed is still saved as an edit.

**Cost.** For a day after a restore, a file that a program keeps open and rewrites without growing it is saved only once
it is closed.

**Tests.** In `tests/cases`: `slow-restore-leaves-everyone-half-a-file`.
