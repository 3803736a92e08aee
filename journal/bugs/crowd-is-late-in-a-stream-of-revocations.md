# A crowd is late in a stream of revocations (open)

**Found by.** Runs of [2,000 devices](../crowds.md), where 1,344 sightings were late. A model wrote the smaller test.

**How it showed.** In the simulator 40 devices run, in a roster of 160. There is a save every second and a revocation every 7 s. The stores serve a limited number of requests a second for each running device.

| requests | seeds with a late file |
|---|---|
| 10, which is what the large run used | 4 of 4 |
| 32 | 1 of 3 |
| 50, or no limit to speak of | 0 of 3 each |

**Cause.** The stores are full, but it was not traced which requests fill them. The model is harsher than the large run, since fewer devices share the relays' sweeps and the grants.

**Attempt.** None on this test. [Shorter rests](../slack.md) leave crowds out, since they add requests.

**Tests.** The two `…a_stream_of_revocations_makes…` in `crates/sim/tests/sim/overload.rs`. The large run was not repeated.
