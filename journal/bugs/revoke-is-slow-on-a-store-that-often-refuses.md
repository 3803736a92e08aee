# `revoke` is slow on a sole stale store that often refuses

**Found by.** The README's known issues named it. A model measured it, and wrote the test.

**How it showed.** Three devices had ten files on one store, which was always 4 s stale. In single runs of the real program on a busy machine, `done` took 19 s.
With a 503 for one request in twenty it took 73 s, and 129 s if those asked for a pause of a second. `cut off` then took 25 s in place of 6 s.

In the simulator, with 100 files, `done` took 286 to 566 s over four seeds, in place of 18 s.

**Cause.** Not traced in full. The [slow flag](flaky-spell-slows-a-later-revocation.md) can account for about 30 s at most. The likely one is that each refusal in the test asks
for a second's pause, which holds all of the device's requests, and a move then stays away 1.5 s more.

**Fix.** None. With the spacing of `reach/thrift.rs` switched off, the test took 279 s in place of 286 s.

**Tests.** `limit_a_revocation_takes_minutes_on_a_stale_store_that_refuses_one_request_in_twenty` in `crates/sim/tests/sim/rates.rs`.
