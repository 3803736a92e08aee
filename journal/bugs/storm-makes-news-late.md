# The storm makes news late

**Found by.** A comparison of 2fd7aa6e with 0.3.0 on a new seed, three runs each in turn, on a quiet machine of 32 cores.

**How it showed.** Each run of the storm of 1,000 devices had late sightings: 90,208, 1,496 and 34,658. 0.3.0 had none. The last two revocations ended together,
and the runs took twice the processor time. Nothing was lost, and no answer was false.

**Cause.** From 4ebaa4c0 on, one duty compared each pair of the 100 stores at every wake-up, and parsed both URLs each time. That was 47% of all processor time.
A census of 150 devices showed no difference, since processor time is free on virtual time. The planned bisection was never needed: one profile named the function.

**Fix.** [The duty remembers which logins await a trial](../work-at-a-wake-up.md). These are seeds 640311 to 640313, in turn on a quiet machine, with that change alone:

| | eeab0ac9 | 4b40359d |
|---|---|---|
| late sightings | 156,553; 326,019; 45 | 0; 0; 0 |
| worst `done` | 132; 130; 82 s | 38; 34; 33 s |
| the longest save | 125; 94; 35 s | 8; 8; 9 s |
| processor time | 8,800; 8,240; 6,510 s | 3,680; 3,760; 3,590 s |

In the first two pairs the machine's processors waited 250 to 390 s in all for their host, and in the third under 25 s.

**Test.** `crates/sim/tests/work.rs`.

**Afterwards.** At 08ce72ef, with failed requests repeated, the worst `done` was 34, 33 and 34 s on seeds 871921, 871923 and 871925. With 1% of puts failing and 0.5% of requests throttled it was 37, 52 and 36 s on
871920, 871922 and 871924. At 7623bf7f it was 71, 57 and 51 s, and rose from each revocation to the next. Nothing was late in any of the nine. The likely cause is e1d4399e, by which each revocation asks again
for the names of the epochs before it. That ended a false `done`, so it stays. It was not bisected or profiled.
