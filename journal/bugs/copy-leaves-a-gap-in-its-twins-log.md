# copy-leaves-a-gap-in-its-twins-log

**Found by.** Sweeps of the simulator: `clones` 912000318 and `both` 911001201, on the builds of that day.

**How it showed.** The kit said `cut off` and had missed a pickup. In the other run it never saw a saved write.

**Cause.** A copy carried its queued entry into a new epoch, and deleted the old position. Its twin had used that position, or built on it, and
the epoch was still open. Readers stopped at the gap. This is read from the narrations.

**Fix.** A device that has had a twin deletes what it has replaced only once no older epoch is open.

**Cost.** Such litter stays until the next closing.

**Tests.** `crates/sim/tests/sim/seats.rs`.
