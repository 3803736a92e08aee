# Beyond the storm

Unless a section says otherwise, runs here shared a 32-core machine with compilers and simulator sweeps.

## A space of 10,000 on one machine

Every running device keeps every enrolment, so memory and disk grow with the square of the space. At
the 69 MB of database that one device took, 10,000 need 690 GB, in the simulator as on real processes.

What a large roster costs one device does not depend on the others running: a log to sweep and a grant
to put for each. So traces gained `absent`, devices that join and never run. That hides the load on
the stores, and what a crowd does when a relay dies.

The simulator put a roster of 10,000 at 21 to 23 s from saved to seen. Real processes broke the
promise in the first five runs, because the simulator has no limit on CPU or connections.

| run | load | longest from saved to seen | `done`, worst | what the stores' logs showed |
|---|---|---|---|---|
| first | 50 to 156 | 51 s | 172 s | Several epochs were open, and each rotation made the relays sweep all of them again, at 5,000 gets a second. |
| relays remember drained epochs; admins enrol first | up to 138 | 208 s | one never | A rotation took 15 to 30 s, and the next admin stepped in after 7. All three rotated, and then all three merged. |
| admins wait 3 ms more for each device past 2,000 | 80 to 250 | 93 s | 490 s | One admin rotated at a time for three revocations. Then grants took about a minute, and the admins raced again. |
| admins show that they are at work (96183ef) | about 70 to over 200 | 72 s | 137 s | Five revocations made five epochs. News was on time for the first 165 s. |
| the same (ad6d250) | 55 to 380 | 46 s | 146 s | Not examined. |
| sweeps that do not wait for busy logs, gets off the lease's lock, and the move's leeway (62b2026) | 25 to 125, nearly all its own | 17 s | 70 s | Two relays throughout, and leases took 40 ms. |

The load differed too much for these runs to measure any one fix. The 3 ms were still a fixed wait, so an
admin that was slow enough was raced. [Signs of progress](rotations.md#admins) have replaced it.

I had put the load down to other work on the machine. The last run showed that much of it was the trace's
own: with 17 saves a second in each folder, conflict copies pile up, and a dozen devices took over a core
each to place them.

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

## What 18 machines showed that one did not

[The figures](figures-of-format-1.md#many-machines) are two runs of the same trace and faults.

**A sweep took as long as its longest log.** The first run had late writes half a minute after the
last fault, so the faults were a wrong guess. The stores' logs showed a relay sending a burst, and then 20 to
50 requests a second for five seconds, three times in each sweep. It was chasing the busiest writers' logs,
at up to three round trips for each doubling of its window. On one machine that tail hides in the 4 s pause.

| option | outcome |
|---|---|
| a wider read-ahead | Not built. By estimate it costs each relay 600 gets a second, and saves three rounds in seven. |
| **busy logs apart, and no scan waits for another** | In the simulator at a 500 ms round trip, the mean wait fell from 16.5 to 13.5 s and the worst from 29 to 20 s. At 700 ms devices sweep for themselves, and nothing changed. |

**A partition is not an outage.** Every earlier test killed a store, which refuses at once. Behind a partition
it is silent. A reader's patience with a missed digest grew with its own lateness, which is right under
overload, and here fed itself, from 2 s up to 18. And a closed socket goes on sending, so a put landed 86 s after
it was sent, when its name had been deleted twice. The first run had the same faults and no such object.

## 150,000 devices

The first design started each space's trace when that space was ready. At 2,500 devices on 8 cores the largest
took eight minutes to set up, and there was no moment at which all ran. Tunnels took about half of the
processor time. Spaces now idle until one moment, and the full run had 1,700 devices on a machine.

## Millions of documents

A join of 7.5 million had taken 14 times as long as one of 750,000, and a `sync` after 1,000 changes 14 to
18 s. The first was the busy machine: on a quiet one the same code took ten times as long. The second was real.
A profile of each command at 2.5 million showed three passes over everything.

| cause | change |
|---|---|
| `sync` recounted held garbage from every version, now and then. | Each manifest's superseded bytes are summed as they arrive. |
| Comparing a closing decoded every manifest to find the latest version. | The search widens back from the head. |
| The Bloom filter was read whole at each start, and rebuilt when it filled. Probing and rebuilding were about a sixth of a join. | Past 500,000 keys there is none, and a lookup that misses remembers the gap. |

A filter in pages would have kept scattered misses cheap too, but not removed the rebuild. It was not built.
These are one run each, on two 8-core machines of one kind. The later commit also has others' changes.

| 7.5 million documents | fb9efe2 | 4a6d34f |
|---|---|---|
| join; at 750,000 | 164 s; 16.4 s | 124 s; 13.0 s |
| 1,000 changes: from the logs, from the first archive | 12.0, 13.2 s | 0.5, 6.6 s |
| restart; memory in `run` | 0.53 s; 76 MB | 0.34 s; 32 MB |

One pass remains. Once any epoch has closed, each start reads every manifest that no closing holds yet.
