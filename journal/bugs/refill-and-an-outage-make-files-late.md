# Files wait while one home is refilled and another is out

**Found by.** The replay `faults`, as [files that took 30 to 33 s](../silent-and-scarce-stores.md#slow-links). A model wrote the test.

**How it showed.** One of three home stores lost its disk, and another went out just after the refill had begun. In the simulator a file that was then written
did not arrive in the five minutes for which that store was out. With no outage it took 2 s.

**Cause.** With one sound home left, no device can renew its lease. So the write is queued, and is not called saved.

**Why no fix is possible.** Call the homes A, which is empty, B, which is out, and C. A device sees its share on C, and nothing else. It sees just the same if a revoker
deleted its shares on A and B while C was out, said `cut off`, and A then lost its disk with the notice. So it may not fetch. Nor could it save: new keys that were
put on A and B are as invisible. Only a `cut off` that waits for every home would allow either.

**What was done.** A device that finds its share lost now [polls quickly](../slack.md), so it resumes sooner. The refill still gives the shares back last:
a device takes a home's "not found" at its word once that has its share.

**Tests.** `limit_files_are_late_while_one_home_is_refilled_and_another_is_out` in `crates/sim/tests/sim/silence.rs`.
