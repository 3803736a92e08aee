# Files are late while one home is refilled and another is out

**Found by.** The replay `faults`, as [files that took 30 to 33 s](../silent-and-scarce-stores.md#slow-links). A model wrote the test.

**How it showed.** One of three home stores lost its disk, and another went out just after the refill had begun. In the simulator a file that was then written
did not arrive in the five minutes for which that store was out. With no outage it took 2 s.

**Cause.** In the replay no device could renew its lease, with one sound home left. It was not traced again in the simulator.

**Fix.** None, and none was tried.

**Tests.** `limit_files_are_late_while_one_home_is_refilled_and_another_is_out` in `crates/sim/tests/sim/silence.rs`.
