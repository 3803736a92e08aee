# Where the time goes

The main job at full size is `cranny-lab trace storm --devices 2000 --seconds 150`. On one machine of 32 cores [it collapses](where-the-storm-of-2000-goes.md), so that machine cannot answer these:

1. With processors to spare, which phases of a revocation are slow, and who is last?
2. What gives way under a partition, limited stores, failing puts, twenty revocations and a roster of 10,000?
3. Can 10,000 devices join and run? At 100 MB each they need 40 machines of 32 GB.

The devices want about 35 cores, and several times that in a burst. So they get 11 machines of 8 cores, the admins and thieves one, and the stores six, since each move sends gigabytes.

```sh
cranny-lab trace storm --seed N --devices 2000 --seconds 150 | cranny-lab replay - --dir /dev/shm --settle 120s --census --phases
crates/lab/scripts/sites "$DIR" STEP    # on many machines, with real disks and a process for each device; `check --census --phases`
```

Every figure is one run of a `--release` build on virtual AMD EPYC machines. The network between machines goes through tunnels that use their processors, and some hosts took up to 40% of a machine away.
[The last section](#the-columns) explains the columns.

## The limit

**`done` cannot come before about 15 s,** with S = 3 s and a read lease L of 2 s. That is a count, and no measurement.

| | seconds |
|---|---:|
| The lost device can save for S + L. Its last save shows S later, and a deletion holds S after that. | 11 |
| Twelve round trips in sequence, each the slowest of many, at 250 ms | 3 |
| A move puts 6.5 GB and fetches as much. At 1 GB a second for a core, that takes 26 core-seconds at both ends together. | 1 |

Those 26 core-seconds are under a second on either hardware, if the work is spread. The news needs 3 cores, at 30 µs for each save on each device. So the hardware hardly adds to the protocol's waits.

## The first table

| | limit | 132 cores on 18 machines: 70ce5948, seed 310404 | 32 cores: 12eb66f1, seed 310707 |
|---|---|---|---|
| `done`, in order | 15 s | 33, 30, 30, 28, 34 s | 42, 84, 90, 95, 80 s |
| `cut off`, worst | 5.1 s | 5.2 s | 7.8 s |
| late sightings, of 13 million | 0 | 13 | 345,684 |
| busy cores: mean; peak | | 49; 119 | 29.4; 32, from second 16 to 192 |
| a save: median; p99 | | 0.6; 5.7 s | 4.1; 29 s |
| a control get: median; p99 | 40; 300 ms | 58; 540 ms | 120; 2,800 ms |
| a mover's put: median; p99 | 40; 300 ms | 210; 2,400 ms | 470; 5,400 ms |

The second build also keeps late movers from repeating each other. Neither run lost anything. Below is the third revocation of each, in seconds from the request.
The shares are percents of the time up to the 90%. The first three are of a device's whole process, summed over its threads. On one machine 31 devices share a process, but admins have their own.

| 18 machines | devices | half | 90% | last | computing | runnable | disk | sending | asking | no request | why the last was last |
|---|---:|---:|---:|---:|---:|---:|---:|---:|---:|---:|---|
| cut-off | 1 | | | 5.1 | 93 | 43 | 13 | 82 | 17 | 1 | It waits S + L. |
| ballot | 1 | | | 4.0 | 72 | 33 | 16 | 80 | 19 | 1 | It waits S. |
| grants, commit | 1 | | | 5.2 | 173 | 82 | 0 | 91 | 8 | 1 | |
| adopting the keys | 1,997 | 12.0 | 16.0 | 21.3 | 1 | 1 | 0 | 0 | 15 | 84 | Its timer: no request for 88% of the time |
| drain, closing | 1 | | | 12.0 | 109 | 30 | 0 | 29 | 69 | 2 | |
| reading the closing | 1,997 | 16.6 | 23.4 | 28.5 | 2 | 8 | 0 | 1 | 25 | 74 | Its timer: 92% |
| movers' shares | 33 | 17.1 | 22.4 | 24.7 | 28 | 139 | 5 | 86 | 12 | 3 | The admin, which began to relieve others 10.5 s late |
| markers | 1 | | | 24.7 | 65 | 36 | 0 | 53 | 47 | 1 | |
| look | 1 | | | 29.7 | 81 | 32 | 20 | 26 | 70 | 4 | It waits S. |

| one machine | devices | half | 90% | last | computing | runnable | disk | sending | asking | no request | why the last was last |
|---|---:|---:|---:|---:|---:|---:|---:|---:|---:|---:|---|
| cut-off | 1 | | | 5.1 | 25 | 161 | 0 | 37 | 63 | 0 | |
| ballot | 1 | | | 5.0 | 24 | 162 | 0 | 38 | 62 | 0 | |
| grants, commit | 1 | | | 19.9 | 76 | 408 | 7 | 98 | 1 | 0 | Starved, beside the look of the revocation before |
| adopting the keys | 1,997 | 25.0 | 32.1 | 45.2 | 39 | 199 | 2 | 1 | 33 | 66 | Starved, with four times the bytes |
| drain, closing | 1 | | | 28.9 | 23 | 267 | 0 | 36 | 50 | 14 | |
| reading the closing | 1,996 | 42.9 | 49.4 | 57.1 | 38 | 236 | 1 | 1 | 58 | 41 | Starved: runnable 306% |
| movers' shares | 36 | 55.5 | 65.0 | 84.7 | 45 | 253 | 2 | 81 | 18 | 1 | It began 35 s late, and was starved. |
| markers | 1 | | | 66.1 | 108 | 869 | 0 | 99 | 0 | 1 | |
| look | 1 | | | 89.5 | 81 | 578 | 0 | 62 | 37 | 1 | Starved |

**One machine is busy, and many machines wait.** Unstarved, a device takes 1.3 to 1.5% of a core, so 2,000 need 27 to 29 cores before the stores' 5. With room, the time goes to these:

- **The closing comes at 10 to 15 s.** The admins take turns, so each pays a ballot.
- **A median mover needs 5 s for 300 MB.** It begins in the second in which the other 180 devices on its machine read the closing, and so queues for a processor.
- **The tail of the move is up to 10 s.** In two revocations it was movers on the machine that lost 40%. In the other three the admin was last.
  It began a helper's worth of pieces 7 to 10 s after the closing. With seed 310303 it did so in all five, mostly after the helpers had deleted theirs, and fetched and put over 500 MB beside its look.
- **The admin computes for most of a revocation.** With its machine short of processors, as with seeds 310101 and 310303, the look took 6 to 41 s in place of 5, and `done` up to 50 and 77 s.

I first took that late start for a helper that had heard late. The census names no device, and the table does.

## The second table

Both columns are of bba65341, with that day's changes to movers, looks, news and the database.

| | limit | 124 cores on 17 machines, seed 312101 | 32 cores, seed 312707 |
|---|---|---|---|
| `done`, in order | 15 s | 26, 28, 25, 27, 29 s | 40, 38, 44, 49, 46 s |
| `cut off`, worst | 5.1 s | 5.3 s | 5.2 s |
| late sightings | 0 | 0 | 38 |
| busy cores: mean; peak | | 47; 93 | 27.8; 32 |
| a save: median; p99 | | 0.7; 6.4 s | 1.1; 9.2 s |
| a control get: median; p99 | 40; 300 ms | 58; 530 ms | 75; 1,500 ms |
| a mover's put: median; p99 | 40; 300 ms | 210; 2,500 ms | 270; 1,900 ms |

Below is the third revocation again. It was the quickest on 17 machines, and the median on one.

| 17 machines | devices | half | 90% | last | computing | runnable | disk | sending | asking | no request | why the last was last |
|---|---:|---:|---:|---:|---:|---:|---:|---:|---:|---:|---|
| ballot | 1 | | | 3.9 | 62 | 22 | 16 | 60 | 21 | 19 | It waits S. |
| grants, commit | 1 | | | 5.4 | 183 | 71 | 25 | 88 | 10 | 1 | |
| adopting the keys | 1,997 | 13.6 | 16.0 | 21.2 | 1 | 2 | 0 | 0 | 20 | 80 | Its timer: no request for 88% of the time |
| drain, closing | 1 | | | 10.5 | 111 | 22 | 0 | 46 | 52 | 2 | |
| reading the closing | 1,997 | 16.3 | 19.9 | 25.6 | 2 | 7 | 0 | 1 | 30 | 69 | Its timer: 79% |
| movers' shares | 28 | 16.0 | 17.7 | 18.4 | 29 | 66 | 3 | 90 | 9 | 1 | Its puts: sending 97% |
| markers | 1 | | | 19.9 | 46 | 18 | 0 | 14 | 85 | 0 | |
| look | 1 | | | 24.9 | 73 | 15 | 0 | 10 | 66 | 24 | It waits S. |

| one machine | devices | half | 90% | last | computing | runnable | disk | sending | asking | no request | why the last was last |
|---|---:|---:|---:|---:|---:|---:|---:|---:|---:|---:|---|
| ballot | 1 | | | 4.6 | 35 | 486 | 0 | 31 | 45 | 25 | |
| grants, commit | 1 | | | 9.6 | 90 | 503 | 0 | 99 | 1 | 0 | Starved |
| adopting the keys | 1,997 | 13.1 | 16.7 | 27.3 | 30 | 97 | 1 | 0 | 22 | 77 | Its timer: 75% |
| drain, closing | 1 | | | 20.0 | 106 | 208 | 0 | 29 | 70 | 2 | Starved |
| reading the closing | 1,997 | 28.0 | 32.3 | 38.5 | 35 | 182 | 1 | 1 | 34 | 65 | Starved, with four times the bytes |
| movers' shares | 32 | 29.8 | 32.0 | 35.3 | 47 | 223 | 0 | 77 | 21 | 2 | Starved: runnable 211% |
| markers | 1 | | | 36.6 | 48 | 70 | 0 | 26 | 73 | 1 | |
| look | 1 | | | 44.0 | 84 | 220 | 0 | 13 | 87 | 1 | Starved |

With room, `done` is now within twice the limit, and the move's tail is 0.1 to 1.9 s. The target of 25 s is missed on both.

## What stands in the way

**On one machine, processor time.** It is at least 30 cores busy in most seconds of a revocation. Devices take 20.6 cores and the stand-in stores 5.4, and every phase that computes takes about twice as long as it does with room.
A profile of a store's machine put two thirds of the stores' time in the kernel, spread over sockets, files and waking, with no system call near a fifth of it. So the stores were left as they are. Fewer requests would spare both sides.

**With room, a chain of steps that are each a few seconds over.** These are the five revocations on 17 machines.

| step | forced | took | what the rest is |
|---|---:|---|---|
| to the closing | 10 s | 10.5 to 13.8 s | 6,000 grants and 6,000 gets of logs, by one admin at one to two cores |
| the move | 1 s | 6.2 to 8.1 s | 300 MB through each of at most 32 movers, with a put on its way 90% of the time and 29% of a core |
| the markers | 0.3 s | 1.5 to 2.0 s | The admin hears of the last share through the stores. |
| the look | 3.5 s | 4.7 to 6.0 s | One admin asks for every name, at 60 to 90% of a core. |

The move is the largest. More movers, or bytes fetched during the drain, would shorten it. Whether the movers' windows or these machines' tunnels and disks bound it was not separated.

## Hard cases

Each is one run with 2,000 running devices on 17 or 18 machines. **None lost a save or gave a false `done`.**

| case, seed | build | `done` | late | |
|---|---|---|---:|---|
| 1% of puts fail, 0.5% of requests are throttled, 310505 | 70ce5948 | 28 to 37 s | 0 | |
| the same, 312103 | bba65341 | 26 to 33 s | 0 | |
| and stores held to 5,500 gets and 3,500 writes a second, 310202 | 70ce5948 | **none came** | 45,330 | One `cut off` took 53 s. |
| the same, 311101 | 75127f42 | **230, 203 s; three never** | 511,908 | Unsettled after 100 s, with 296 devices behind |
| three sites, one cut off for 45 s, then another's stores down for 30 s, 311201 | 75127f42 | 27 to 65 s after the stores were back | **67,210** | |
| `storm-twenty`, 311102 | 75127f42 | 32 to 107 s | 0 | A save took up to 43 s. |
| `storm-relays`, 311103 | 75127f42 | 28 to 39 s | **980** | A home took 24,000 requests in one second. |
| `storm-admin`, 311203 | 75127f42 | 26 to 36 s | 0 | |
| `storm-midway`, 311104 | 75127f42 | 25 to 52 s | 0 | |
| `storm-home-store`, 311202 | 75127f42 | 23 and 37 s after the store was back | 0 | The next two took 60 and 41 s. |
| S = 0, 311204 | 75127f42 | 61 to 113 s | 50 | Puts took 26 s at p99. |
| the same, on other machines | bba65341 | 23 to 35 s | 0 | `cut off` took 2.2 s. |
| 10,000 enrolled, 310606 | 70ce5948 | **198 s; four never** | 1 | Unsettled after 100 s |
| the same, 312104 | bba65341 | **none came** | 10,162 | Unsettled after 100 s. A save took up to 127 s. |

**Limited stores.** At first one refusal cut the admin to about 20 gets a second, and its last look took 308 s. f28c78b8 slows it in proportion.
Then the crowd itself filled the homes, at 5,530 requests a second. A last look took 10 to 46 s, and 1,841 devices raised slow flags, which lengthen every drain. That is open.

**Saves that stood still with no warning.** In the second of those runs two writers saved nothing for three minutes. Both were movers. A mover's report held the outbox while it waited for a turn among the move's own requests, and the user's saves queued behind it.
That was found by reading, and a0789c9c mends it. It may be the "saved 6 of 7" of an earlier storm, whose record was not kept. The case was not run again.

**False forks.** The new counts of rare paths showed "two manifests had one sequence number" in storms with no clone, up to 263 times. News had delivered a manifest between two pages of an archive that also held it.
77e7953b mends that, and no run of bba65341 has shown one.

**The partition.** Only devices of the site that had been cut off went over 25 s without news. Many saw their first 8 to 18 s after the link was back, probably because requests that were sent into the partition run out their 30 s first.
Some were still catching up when a home store died, and stalled again.

**A roster of 10,000** makes 30,000 grants for each change of keys. At 70ce5948 the admin put about 2,600 a second, and puts took 30 s at p99. It then found homes unreachable and put grants again, 511,000 in all.
Another admin took it for silent and changed the keys once more. By reading, a grant's last copy is not counted among those on their way, and the wait before a takeover does not grow with the roster.
At bba65341 the first commit came after 36 s, and no closing followed. Twice a pickup share that had been deleted came back, perhaps by a put that had timed out. No revoked device fetched anything after `cut off`.
The stand-in homes sync each put to a real disk, and how much of the wait is theirs was not separated.

**S = 0** is hardly quicker than S = 3 s. Its drains took 6 to 13 s, the slow ones with a put on its way nearly throughout. In the first run gets stayed quick while puts and deletions did not, which points to a stand-in's disk. That was not traced.

**Revocations that overlap queue at the admin.** In `storm-twenty` both admins computed without a break, and the twenty ended in seven batches.

`--watch-stores` takes a swamped link for an outage, and the checker then excuses late files for that second. It was on for seeds 310101, 310202 and 310303, and for the two runs with faults from outside. `sites devices` no longer sets it.

## 10,000 running

**All 10,000 joined, and the storm then collapsed.** This is one run of bba65341 with `--seed 312201 --bystanders 8000`, on 50 machines: nine for the stores and 40 with 250 devices each.

Joining took 22 minutes, against a target of 5. The homes held 15,800 to 18,800 connections, where a process may open 20,000 files, and one sent up to 369 MB a second.
A sample showed objects of 250 to 480 kB that hundreds of devices fetched from it. On one machine, bulletins and round-ups were nine tenths of the bytes.

| measure | |
|---|---|
| `cut off` | 5, 106, 42, 193 and 29 s |
| `done` | None came. The first commit took 411 s. |
| late sightings; changes never saved | 18 million; about 2,800 |
| a control get: median; p99 | 140 ms; 30 s |
| a lease's get: median; p99 | 1.3; 20 s |
| of a core, for a device | 0.4% |
| devices that became relays | 227 |

Processors were idle, and devices waited for the homes. **It had not recovered five minutes after the last change.** The likely cause is connections: a stand-in home that is nearly out of descriptors closes each after one request, and takes no new one when it is full.
A get for a lease of 2 s then takes 1.3 s. The homes' connections were counted only during the joining.

**The checker counted 443 lost changes, and 11,978 divergences.** The 443 are all the versions that had been saved and that device 0 lacked when it listed its catalogue, minutes behind.
By the record, each of their 435 manifests had been accepted by at least 312 devices besides its author. So they had reached the stores, and were late at that device. Their content was not fetched, and the space was not left to settle.

## What to do first

1. Keep a device to one connection at a home when the home is slow, and keep large bulletins off the homes when mirrors are slow. Reproduce that on one machine with `--connection-limit`.
2. Bound the grants on their way by their last copy, and let the wait before a takeover grow with the roster.
3. Spread a move over more than 32 devices, or fetch during the drain.

These runs took about 560 core-hours, of which the 10,000 running took about 220.

## The release

These are first runs on quiet machines of 32 cores. [Performance](../docs/reference/performance.md) has the commands, the storm of 2,000 and the bulk transfers.

**The storm of 1,000** took turns with ecf28a29, on seeds 940101 to 940103. Nothing was lost or late. Its worst `done` was 23, 22 and 21 s at 97a29e2d, against 50, 45 and 43 s.
A device took 0.84 to 0.90% of a core against 1.04 to 1.16%, but 17 MB against 12 to 13, and made 0.62 puts a second against 0.53 to 0.58.

**The traces** ran 0bc9d3bc with `--program` and seed 940301. Twenty shared the machine, taking 13 cores on average, though the load reached 75. `aged` and `morning` ran later and overlapped, at a load of up to 62.
`upgrade` began on 0.3.0. `lived-in` was left to [many machines](lived-in-at-full-size.md), and the storm's variants were not run. All but `morning` held.

| trace | `cut off`; `done`, at worst | trace | `cut off`; `done`, at worst |
|---|---|---|---|
| `calm`, `idle`, `same-files`, `stale-heads` | no revocation | `faults` | 6.3; 104 s |
| `revoke-under-load` | 6.0; 17 s | `compact-faults` | 16; 66 s |
| `retried-puts` | 5.6; 14 s | `lost-disks` | 5.9; 31 s |
| `compact-away` | 5.7; 16 s | `change-stores` | 5.9; 21 s |
| `come-and-go` | 5.7; 16 s | `recovery` | 9.0; 42 s |
| `busy-stores` | 6.0; 16 s | `upgrade` | 19; 44 s |
| `silent-stores` | 5.8; 67 s | `lender-faults` | 20; 113 s |
| `full-stores` | 6.2; 71 s | `lost-lender` | 6.7; 148 s |
| `rationed-store` | 24; 126 s | `aged`, with 100,330 saves | 6.9; 39 s |
| `morning` | 6.7; 28 s, and **193 late files** | | |

**Runs with no result.** My time limits ended `faults` on 350 ms links three times: after 8 minutes with the library, on 21 and 120 devices (seeds 940205 and 940206), and after 12 with the program on 21.
The last was waiting for a revocation's `done`. A limit of 500 s also ended three rounds of `bench`, whose samples I had not kept.

## The columns

| column of `--phases` | meaning |
|---|---|
| `began`, `half`, `90%`, `last` | When the first device began the phase, and when those had finished, in seconds from the request. |
| `cpu`, `run`, `disk` | Up to the 90%, the percent of the time that a device's process was computing, runnable but not running, and blocked in the kernel. They are summed over its threads, and include other devices in it. Linux only. |
| `send`, `ask`, `quiet` | The percent of that time with a put on its way, with only gets or deletions, and with no request. |
