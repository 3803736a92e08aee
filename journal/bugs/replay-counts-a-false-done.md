# A replay with faults counts a false `done`

**Found by.** The replay `faults --devices 40 --latency-ms 150 1500`, run for its timings. **It is not traced, and not fixed.**

**How it showed.** `false_done` was 1 with seed 880105 at d140b29, and 2 with seed 880103 at the second release. The other ten runs
had none. Only the counts were kept, so it is not known what was served, or whether the checker was right.

**Attempt.** Three more runs of 880105 and one of 880103, with their records kept and on a busy machine, had none.

**Test.** None yet.
