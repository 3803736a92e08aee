# `revoke` is slow on a sole stale store that often refuses

**Found by.** The README's known issues named it. A model measured it, and wrote the test.

**How it showed.** Three devices had ten files on one store, which was always 4 s stale. In single runs of the real program on a busy machine, `done` took 19 s.
With a 503 for one request in twenty it took 73 s, and 129 s if those asked for a pause of a second. `cut off` then took 25 s in place of 6 s.

In the simulator, with 100 files, `done` took 286 to 566 s over four seeds, in place of 18 s.

**Cause.** Not traced. The likely one is that refusals pass for a rate limit, for which `reach/thrift.rs` slows a move down, though these do not depend on the rate.

**Fix.** None, and none was tried.

**Tests.** `limit_a_revocation_takes_minutes_on_a_stale_store_that_refuses_one_request_in_twenty` in `crates/sim/tests/sim/rates.rs`.
