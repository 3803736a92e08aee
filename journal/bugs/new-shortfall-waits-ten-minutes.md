# new-shortfall-waits-ten-minutes

**Found by.** The simulator, when a change to the look at the stores shifted its draws. A model traced it.

**How it showed.** An admin's warning about missing copies stayed for ten minutes, and nothing was copied meanwhile.

**Cause.** Only the first shortfall woke the duties. One that was noted while a pass settled all the others was left over at
its end, and so was taken for lost content, which is tried again after ten minutes.

**Fix.** Every new shortfall wakes the duties.

**Cost.** A few more wake-ups during an outage.

**Tests.** `shortfalls::an_admin_makes_the_copies_of_a_writer_that_is_gone_by_then`, with the draws of 7beb0dd.
