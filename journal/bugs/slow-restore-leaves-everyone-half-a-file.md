# A file that a backup program was still writing was saved as an edit

**Found by.** Testers, which are models: that of the client on a reporter's laptop, and for databases that of the daily client.

**How it showed.** A backup program wrote an old report over the newer one that `run` had just fetched, and stalled halfway. The half was
published, and then replaced the whole file too, so every device ended with a cut file. Half of a database's log was likewise saved with the
newer main file, and a colleague's last row was gone everywhere.

**Cause.** `latecomers` knows a restored file only by its final size and time. The whole file then matches a superseded version, gets its
record, and is brought up to date with the half: `is_own_doing` looks only at direct parents. The first fix left databases out, whose own plan
waits only while the main file is open.

**Fix.** While a restore may go on, a file that is open for writing and no longer than a version at its path stays queued (`examine_whole`).
A database waits if any of its files does. Making `is_own_doing` look at all descendants was rejected: the old file would then replace an edit
that its user had made meanwhile. A half that is left closed is [another bug](broken-off-restore-leaves-everyone-half-a-file.md).

**Cost.** For a day after a restore, a file that a program keeps open and rewrites without growing it is saved only once it is closed, and a
changed database is saved one clock tick later.

**Tests.** The cases `slow-restore-leaves-everyone-half-a-file` and `slow-restore-of-log-drops-everyones-rows`.
