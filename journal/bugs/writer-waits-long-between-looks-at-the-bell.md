# A writer waited long between its looks at the bell

**Found by.** One run of CI on a crowded machine: in `writers-queue-for-the-bell` the last of 15 saves took 6.5 s, against a limit of 6.

**How it showed.** At a load of 150 on 32 cores, 5 of 8 runs failed, at up to 8.3 s.

**Wrong guesses.** The first was a plain lack of processors, but 3 of 4 runs failed at the highest priority too. The second was that the refused puts made the
store count as short of requests, which ends the looks. A record of the slowest device's requests showed that it went on looking.

**Cause.** A writer whose ring is refused looks at the bell until it has changed. It paused for twice its patience between looks, and patience follows the mean time of a request.
Fifteen devices at once slow the case's store, so that pause grew from 0.7 to 1.5 s. The slowest device missed a change by 0.06 s, and looked again 1.5 s later.
It had also begun 1.9 s after the others, for a reason that was not traced.

**Fix.** Only the wait before the first look follows the patience. That one keeps a slow link from looking needlessly, and later the ring is overdue anyway.

**Measured.** At a load of about 20, three runs took 2.5 to 3.8 s before the fix, and three took 3.4 to 3.6 s after it: the pause is then at its least anyway.
The gain on a crowded machine was not measured, and is at most 0.8 s a look by that one record. So the case can still fail at several times the machine's cores.

**Cost.** A few more gets while a ring is overdue on a slow link.

**Test.** That case, unchanged. It still needs the two cores that its lane gives it.
