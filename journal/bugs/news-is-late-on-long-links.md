# News is late on long links

**Found by.** An admission in the project's own records. A model traced it, by printing each poll's route in the simulator.

**How it showed.** Among 30 busy devices whose requests take a second, and 8 s at p99, the slowest file took 41 to 52 s.

**Cause.** A device chose between relays and its own sweeps by the length of its lease. That rests on the quickest of three requests, or is the long one, so some chose relays.
Those that swept waited in each round trip for the slowest of 60 requests, and needed one more round trip for each entry.

**Fix.** Among 17 to 48 devices, one whose requests take 0.7 to 2.5 s sweeps by itself, asks one more store at once, and reads two positions at a time.
A link that has ever been quick is queueing, where that would do harm, so it is left out.

| change | slowest file, worst of four or five seeds |
|---|---|
| own sweeps | 43 s |
| and one more store | 33 s |
| **and two positions** | 26 s |
| a longer lease in place of the two positions | 25 s, but it delays every `cut off` |

**Cost.** Such a sweep takes three times the requests. Larger spaces on such links can still be late. It was not run with the real program.

**Test.** `files_are_in_time_among_thirty_busy_devices_whose_requests_take_a_second` in `crates/sim/tests/sim/envelope.rs`, which was an expected failure.
