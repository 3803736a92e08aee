# Files are later under a rate limit than with the second release

**Found by.** A script that passes with the second release: two running devices save six notes on a sole store that takes five requests a second.

**How it showed.** The slowest note of a run, in 16 runs of each build that took place side by side:

| build | slowest note | runs over 30 s |
|---|---|---:|
| 7115df5 | 8 to 19 s | 0 |
| 75129a1 | 14 to 53 s | 5 |
| 31cf50c | 11 to 46 s | 4 |

**Cause.** By reading, and not traced. A sole store that has turned a request away may have been restored meanwhile. So a writer reads its blobs
back (blobs/receipts.rs) and looks behind its new log entry (`mend_log_before`). Under a rate limit nearly every save meets a refusal.

**Fix.** None, and none was tried. Those looks keep a restore from losing a write that was called saved, which is worse than a late file.

**Tests.** None at this rate, where only some runs fail. The `limit_` tests in `crates/sim/tests/sim/rates.rs` show late files at a lower one.
