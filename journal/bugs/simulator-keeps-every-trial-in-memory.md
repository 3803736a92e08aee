# The simulator kept every trial in memory

**Found by.** Three models whose runs of the simulator's tests were killed, at 43 and 48 GB.

**How it showed.** The machine ran out of memory while CI and other tests were running on it, at a load of 270 to 350 on 32 cores. In those minutes the kernel ended a tab of Chromium in
"a link on cranny serve opens in its second week", and about two dozen cases failed, nearly all because a program or a server did not answer in time. That run of CI was stopped.

**Cause.** A closing that meets garbage puts [a trial](../unreadable-records.md) of 64 MiB. The simulator remembers every put and every deleted object for its checkers. In `thief` seed 43, recoveries
are repeated beside a vandal's garbage, and took 6 GB in 12 s.

**Fix.** Of an object of exactly that size, the simulator's records keep only the first 4 KiB. No record or blob has that size, and a store still serves the whole until it is deleted.

**What stays.** Real devices make those trials too, so a vandal can cost an admin gigabytes of traffic.

**Test.** `the_first_seeds_keep_every_promise` has that seed. Nothing asserts its memory.
