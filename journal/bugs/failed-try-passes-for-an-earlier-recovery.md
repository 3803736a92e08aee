# A failed try passes for an earlier recovery

**Found by.** The simulator: `faults` 4101003334. A model traced it by the stores' ledger of one name.

**How it showed.** A recovery succeeded after eight failed tries, while one request in ten failed. Its device then paused saving, spoke of an earlier use of the kit, and held up `done`.
`recover --used-before`, which it asked for, did not end that.

**Cause.** A recovery that misses a home later asks that home for the kit's own grant, and takes other bytes for a rival's. It chose the grant's number before it had
heard the ballots. A failed try had decided that number, and left its grant. The alarm ends only with a reset, and with no fork no recovery signs one.

**Fix.** It watches the number under which its own device was let in.

**What stays, by reading.** An earlier recovery that only a failed try collided with goes unnoticed by the next try. That was so before, if the failed try had come as far as its commit.
If a recovery collides with another, merges it itself, and the missed home keeps the other's grant, the alarm is false and stays. Revoke that device, and recover again.

**Tests.** `the_grant_of_a_try_that_failed_is_no_sign_of_an_earlier_recovery`.
