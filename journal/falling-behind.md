# What falling behind costs

There were three complaints: files were late on long links, a device that was short of processor time cost the stores more than one that kept up, and joiners and sleepers took
everything from the homes. All figures are single runs on virtual time, unless they say otherwise. Any change to the engine draws a seed anew, so small differences mean nothing.

**The method that found most of it** was to sample call stacks. A simulated get is polled inside its caller's future, so a backtrace in `send_get` names who asked.
That code is not in the repository. Nor are the additions to the census that injected faults, sleepers and running joiners.

## Late files on long links

```sh
cranny-lab census --seed 5302 --devices 100 --writers 25 --rate 2.5 --stores 12 --latency 350ms --p99 4s --stale 7s --warm-up 40s --calm 10s --revocations 4 --gap 27s
```

Mirrors and small boards were suspected, and neither is used below 151 devices. There were two causes.

- **A revoked device's last save.** Its entry calls for a look for closings, which read every admin's log in every open epoch, and twice if it came from a relay. Those logs grow throughout a ballot,
  and one poll took 11 s. A scan also kept such entries until its slowest log was read. But a closing lies only in a later epoch, so the look now leaves out the lowest, and is empty while only one is open.
- **Polls and sweeps took turns.** After a fault a device spent 5 to 8 s on dead lanes, and then swept for 6 s at the median and 18 s at p99, reading no bulletins. The sweep is now a task of its own, which a slow poll starts too.
  A device whose news is overdue also reads further ahead in each log.

| late sightings | before | the look alone | both, and all below |
|---|---:|---:|---:|
| that census, seeds 5302 and 5303 | 4, 18 | 1, not run | 0, 0 |
| with the faults of `trace faults`: 21 devices, five seeds | 16, 30, 0, 49, 10 | 10, 127, 4, 24, 17 | 2, 10, 5, 0, 19 |
| the same with 120 devices | 777 | | 115 |

The build with both and nothing else had 0, 0, 1, 4 and 0, which shows how much is chance. **Files are still late under faults.** Of the last 36 sightings among 21 devices, 35 waited while one home was wiped and not refilled, and another was out, as did 106 of the 115.
No lease can be had then, so it is an outage of most homes that the checker does not excuse. On this link 9 s of that is more than the promise has to spare.
No revocation ended in those runs, in either build: the census follows no revoker through a restart.

These are real processes: one run of a development build each, at different loads.

| `trace faults --seed 608231 --devices 21 --latency-ms 350 4000 --stale 7` | late | longest `cut off` | longest `done` | a device's requests a second |
|---|---:|---:|---:|---:|
| 70ce5948 | 103 | 26 s | 277 s | 32 |
| about 598561a0, with others' changes | 22 | **70 s** | 299 s | 43 |

The slower `cut off` is traced below. An earlier build once took 97 s there. Neither run settled. The first counted one change as lost, which a compaction had saved after the final listing, and which then reached the other devices.

### What the two slow cut-offs waited for

**From the record** of the second run, by its `stepped`, `saved`, `deleted` and `fault` facts. Times are seconds from the start. Admin 1 asked for both. Each time it had proved the cut-off, and then
reported `Pending Statement`: the request was not yet saved in its log.

| | device 4: 56 s | device 2: 69 s |
|---|---|---|
| asked | 54.0, 14 s after the admin's restart, and as a home came back | 117.0, as a home was paused until 126.0 |
| shares deleted on two homes | 55.8 | 126.9 |
| cut-off proved | 68.3 | 142.1 |
| faults after that | A home was down from 81 to 90, and was wiped. | The admin was killed at 144.2, and started at 162.1. Two homes were down from 153 to 162. |
| the admin's next saves | 106.1, the first since its restart, and 110.1 | 144.0, and then 181.4 and 185.9 |
| `cut off` | 110.1, with the second of those saves | 186.4 |

So the first waited 42 s for its statement. The admin's puts outlasted their epoch lease from 56 s on, and at 103 s it said that the stores answer too slowly to confirm the keys. The machine's 32 cores were
nearly all busy from about 75 to 100 s. In the first run the same admin saved at 55.8 s, and said `cut off` at 66.2 s. The second waited 44 s, of which the admin was dead for 18.

The checker counts only the first as stuck. Its other `stuck` is no cut-off: admin 1 saved a manifest at 469.8 s, after the final listing at 449.2 s.

**By reading,** 3c93c806 does not explain either. The wait that it removed applies only above 150 devices, and this run had 21. It is also an ancestor of 598561a0.
`try_to_state_revocations` first reads the device's own log, and after a start every open log, which it does as `Urgency::News`. It then reads the lost device's logs, and saves behind whatever the outbox holds, under an epoch lease.
**The record does not say which of those steps took the time,** nor whether the build or the load made the difference. Nothing was changed or run again.

## Overload

```sh
cranny-lab census --seed 32 --devices 60 --absent 540 --writers 20 --rate 20 --bytes 1000 --stores 20 --latency 40ms --p99 300ms --warm-up 75s --calm 15s --revocations 3 --gap 27s [--starve 5s]
```

| while revoking | healthy | starved, before | with the look mended | with all |
|---|---:|---:|---:|---:|
| a writer's requests a second | 43 | 89 | 25 | 28 |
| a reader's | 4.2 | 7.7 | 5.6 | 5.5 |
| late | 0 | 1,695 | 897 | 832 |

[The diagnosis](where-the-storm-of-2000-goes.md#5-news-that-is-fetched-twice) blamed round-ups that are fetched twice, and those hardly showed. Half of a starved reader's gets were that same look for closings. Three quarters of a writer's were the look
that a save makes after a gap in the news, once for each save that was waiting. **A starved reader still makes a third more requests than a healthy one.**
Two of that list's small fixes were made, and not measured: a late timer does not count against a mirror, and a reader leaves the second lane at a batch that brings nothing.

A relay could also send every reader to the homes at once, in three ways. A seeded test that failed after an unrelated change led to all of them.

| a relay | mended |
|---|---|
| listed, and never published, what it had read of the admins' logs while it saved | It publishes those. |
| listed its own queue in the epoch that it had carried that out of | It lists only what it saved. |
| left a writer's old log once it had an entry in the new one, which then waited for the next sweep | It reads on while anything waits. Pages read in that census fell from 55 and 18 to 4 and 8, with seeds 32 and 33. |

## Joiners and sleepers

| where they get an epoch's entries | verdict |
|---|---|
| from volumes of 48 bulletins, as before | They ended with their relay's term, or after 19 minutes. A joiner never got that far: it first read the admins' logs. |
| from a closing that an admin writes more often | The archive lies on every store. But it needs an admin, moves no cursor in an open log, and is found at the end of the very log that is too large. |
| from enrolments that are split | The only way to 0.8 MB for 2,000. It changes what the chain's hash covers and who must keep what. Not built. |
| **from volumes that hold the whole epoch** | They are hints under the same 16 names, so nothing that `done` rests on changes. |

These had 40 or 20 running devices, 600 absent ones and nine stores. "Without" is the same build with volumes, single copies and the shorter look switched off. The earlier volumes would have spared a sleeper part of that.

| at the homes | without | with | from its mirror |
|---|---|---|---|
| a sleeper, after 30 minutes at 1.5 saves a second | 6,500 to 7,400 gets; 9 to 19 s | 19 to 24; 4 to 5 s | 0.7 MB |
| a joiner, just after 600 others | up to 1,900 gets; 8.4 MB | 41 to 47; 0.15 to 0.24 MB | 2.5 to 3.7 MB |

Half of the 8.4 MB is the simulator's count of a first try at each object over 512 kB, which a real client breaks off. A running device still downloads 2 kB for each joiner. Neither was run with thousands.

## The homes' requests

A storm of 2,000 on machines with room made 2,200 requests a second at each home in calm, and 4,950 while revoking. **The target of 2,500 is missed,** and these changes take off about a twentieth by estimate, mostly boards.

| calm, a second at each home | | why it stays |
|---|---:|---|
| the relays' sweeps and readings | 600 | One get for each log would delay every proof by a sweep. |
| looks for grants | 510 | Four issuers on two homes, once in a poll. That is the lease's floor. |
| shares | 375 | The read lease. |
| boards | 140 | Now on the mirrors. A reader asks the homes if the mirror's is older than S allows. |

While revoking, movers made 30% of them. A reader in the background now asks for its grants one after another.
That gains little: in one real run of `calm` with 140 devices, it and the mirrored boards took a home from 379 to 355 connections, from 203 to 197 requests a second, and from 82 to 46 kB.

## The ways to find news

Two more were switched off in turn, and both stay.

| way | with it | without |
|---|---|---|
| a relay takes what the other lane's board shows: the attentive p99 among 60 devices, two seeds | 6.1, 6.4 s | 7.5, 6.9 s |
| a rested reader goes on past the board: its requests a second in calm | 1.9 | 2.4 |

From save to seen is unchanged: 2.4 s at the median and 8 s at p99 on virtual time.

## Wrong guesses

- I expected signatures to be most of joining. All of the curve's arithmetic was under a quarter of a real run's processor time, which was 126 core-seconds for 2,000 absent devices and 60 running. The rest of its 70 s was waiting. They are still checked singly.
- The first version made a joiner look only for new closings. It cannot tell that an old epoch is closed, so it read the sponsor's whole log all the same.
- After a partition, a reader whose mirror lacks a round-up asks one home, which may lack it too. I had it ask two, and no test could show a difference, so that was dropped.

## Next

Find which step holds up a statement just after a start, on a long link. Trace the site that comes back from a partition with thousands of entries to read: devices there saw nothing for 20 s while a second home was down. Then a relay's death during a change of keys, which made files 5 s late among 2,000.
`a_starved_reader_costs_no_more_than_one_that_keeps_up` fails with seed 4, where the reader turns to the logs. Reading only a gap, keeping an abridged closing and asking for grants in turn have no tests of their own.
