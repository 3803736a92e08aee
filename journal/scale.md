# Beyond the storm

All runs here shared a 32-core machine with compilers and simulator sweeps. No other machines could
be had.

## A space of 10,000 on one machine

Every running device keeps every enrolment, so memory and disk grow with the square of the space. At
the 69 MB of database that one device took, 10,000 need 690 GB, in the simulator as on real processes.

What a large roster costs one device does not depend on the others running: a log to sweep and a grant
to put for each. So traces gained `absent`, devices that join and never run. That hides the load on
the stores, and what a crowd does when a relay dies.

The simulator put a roster of 10,000 at 21 to 23 s from saved to seen. Real processes broke the
promise in three runs out of three, because the simulator has no limit on CPU or connections.

| run | load | longest from saved to seen | `done`, worst | what the stores' logs showed |
|---|---|---|---|---|
| first | 50 to 156 | 51 s | 172 s | Several epochs were open, and each rotation made the relays sweep all of them again, at 5,000 gets a second. |
| relays remember drained epochs; admins enrol first | up to 138 | 208 s | one never | A rotation took 15 to 30 s, and the next admin stepped in after 7. All three rotated, and then all three merged. |
| admins wait 3 ms more for each device past 2,000 | 80 to 250 | 93 s | 490 s | One admin rotated at a time for three revocations. Then grants took about a minute, and the admins raced again. |

The load differed too much for these runs to measure either fix. The second was still a fixed wait, so an
admin that was slow enough was raced. [Signs of progress](rotations.md#admins) have replaced it.

## Slow links and stale stores

Through a relay a write pays staleness and the link two to four times. With 30 devices, the longest
waits from saved to seen were:

| round trip, S | relays: busy, every relay dies | each device sweeps |
|---|---|---|
| 60 ms, 8 s | 25.0, 33.7 s | 21.6 s |
| 1.5 s, 3 s | 34.2, 69.8 s | 22.9 s |
| 1.5 s, 8 s | 55.1, 104.4 s | 27.6 s |

Faster relays cannot remove a multiple of S. So where they would be late, a device sweeps for itself,
as seldom as the promise allows. A sweep costs two gets for each device, and holding that to the 20 a
second of a small space ends the gain at about 150 devices.

The first rule switched on S + 2(L − 2 s) > 5 s. At a 1.5 s round trip and S = 0 that gave 32 s, probably
because devices measure different leases and some stayed with relays. Separate bounds for S and L gave
23.7 s. A bound of 4 s for S gave 30.8 s when relays died at a 500 ms round trip, so it is 3 s.

A device with the 16 s lease that overload brings stays with the relays, since its sweeps would feed
the overload.

## A join's memory

Joining 750,000 documents took 366 MB. The database's overlay looked guilty, but a heap profile also
showed tens of megabytes of decoded manifests. The read-ahead was sized by the latest entry, and a log
alternates large manifests with small reservations. Sizing it by the largest, together with writing
large batches straight to the tree, gave 172 MB. The two changes were not measured apart.

## Faults from outside a replay

The checker excuses a device only while the record says that it could not reach the stores. Failed
requests would be the easy evidence, but then overload would excuse itself. Times typed in by the
operator prove nothing about when a fault took hold. So the replay dials each store, which the kernel
answers however busy the store is, and prints the spans for comparison.

Preparing this found two ways in which runs on several machines were checked less strictly. A store
machine followed only the blobs that a revoked device had touched on its own stores, and the
cooperative read no store's log at all.
