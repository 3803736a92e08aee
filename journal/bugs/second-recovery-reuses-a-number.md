# second-recovery-reuses-a-number

**Found by.** A dense sweep of the simulator with honest faults, once in 40,000 runs.

**How it showed.** One home misses a recovery. A second then loses its disk, and the third is out when the kit is used again. The kit
finds no trace of its own rotation and puts another under that number. The space splits, and one side's `done` leaves the other's commit.

**Cause.** A device knows a wiped home by its lost share, and does not count its "not found". The kit has no shares, and counted every answer.

**Fix.** The kit discounts a home that lacks the newest marker which another has. It then waits for the one that is out, or asks whether
that is [gone for good](kit-cannot-pass-a-dead-store.md).

What is left is a home that went back to a backup from the epoch just before the first recovery. The two homes that answer then hold exactly
what they would if there had been none. Only waiting for every home could tell, and the kit is how a last admin is cut off, which may not wait for a minority.

**Cost.** A recovery with one home out also waits if another had merely missed the last change of keys, and no admin has refilled it.

**Tests.** In `crates/sim/tests/sim/recovery.rs`: `a_second_recovery_waits_for_the_home_that_is_out_if_another_has_lost_its_disk`. The two
after it cover [what was left](../what-a-restore-forgets.md#a-second-recovery).
