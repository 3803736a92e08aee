# Finding news

This is the first design. [Bulletins](bulletins.md) changed how readers follow the relays, and [attention](attention.md) how often.

## The problem

Polling every head costs each device two gets for every other device, each round. The baseline made
109 requests a second per device at 100 devices, 18.8 when five devices were idle, and could not
start 200. The targets are 5 in a storm of 2,000, and 0.24 when idle.

## Three designs

```sh
cranny-lab trace revoke-under-load --seed 1 --devices N | cranny-lab replay -
```

| design | commit | requests a second per device, 20 and 100 devices | save to seen at 20: median, p99 |
|---|---|---|---|
| Poll every head | 7dbea82 | 44, 109 | 1.7, 6.9 s |
| A bell, and every device reads the logs after a ring | bfc4551 | 81, 180 | 0.9, 3.3 s |
| A bell, and two relays | e7458b3 | 8.4, 8.2 | 6.8, 13.9 s |

Each figure is one run. The baseline ran on a quiet 8-core machine, and the other two on a 32-core
machine that was heavily overloaded. There the bell alone fell behind at 100 devices: 529 sightings
were late, and two devices did not agree with the rest when the run ended. Its run at 20 also
counted one false `done`. That trace revokes two devices of one member, so the first one's thief always
finds the second one's notice, which the checker of that commit did not yet excuse. The two devices
were probably only behind, but the record was not kept.

The bell alone is the fastest and fixes the idle cost, but a busy space rings all the time, so it
only polls harder. Relays are flat in the size of the space and pay staleness twice. So the bell
alone serves up to 16 devices, and relays serve the rest. The price is plain at 20 devices: a save
takes four times as long to show as under polling, for a fifth of the requests.

A bell for each group of devices was not built. At 50 saves a second most groups would ring in every
round, so it would save a relay little.

## Getting under five requests

Counted by kind in the simulator: 200 devices, 50 of them writing, three admins. The counting harness
was temporary and is not in the repository, so no command repeats this table.

| step | quiet minute | minute with a revocation | p99 with it |
|---|---|---|---|
| First version | 4.8 | 6.1 | 9.9 s |
| A sweep asks one store, and the next sweep another; a digest every 3 s, not 2.5; one store for a board until it is overdue | 3.5 (150 writers, a home store out for half of it) | 4.4 | 12.8 s |

The first version already put the latest digest inside the board, which spares most readers a second
request. What is left is mostly fixed by the promises: two gets for the read lease at each poll, and
two for each admin at each epoch lease.

## What failed

- **Lost digests.** Rival relays overwrite each other's first digests. I had judged that harmless,
  since a full list of logs came every eighth digest. With stores always as stale as allowed, a
  device that woke late waited for that list and saw a write after 36 s. Random staleness had never
  shown it. Every digest now lists the logs, up to 1,024 of them, and the same run gives 21.7 s.
- **Slow links.** With a 1.5 s round trip a large space misses the promise even at S = 0, because a
  write crosses slow links many times on its way through a relay. Pacing by the read lease
  brought a small space inside it, and not a large one.

## The collapse

On one machine short of CPU, boards came late, dozens of devices took over, and their sweeps kept
the boards late. A first fix made a device whose own polls run late wait longer. It was not enough:
at 1,000 devices the storm still saturated, and 995 were behind 70 s after the last save. I had
suspected the kernel's search for free ports, which led one profile. That was a symptom.

Real processes on a shared machine gave no clean reproduction, so the simulator got a bottleneck that
every request queues for (`cranny_sim::overload`). Devices need about 6 requests a second each. The
capacity drops for a while, and then comes back to more than that.

| devices; capacity usually, and when scarce | before: most relays, failed saves afterwards | before: recovery | 5432bb7: most relays | 5432bb7: longest wait after the shortage |
|---|---|---|---|---|
| 40; 16, and 2 for 60 s | 28, 20 | never | 6 | 25 s |
| 60; 14, and 3 for 60 s | 42, 496 | never | 3 | 33 s |
| 100; 12, and 4 for 60 s | 76, 1,047 | never | 4 | 32 s |
| 100; 12, and 2 for 60 s | 54, 830 | never | 7 | 52 s |
| 100; 8, and 3 for 40 s | 66, 1,063 | never | 3 | 70 s |

"Never" is not within the 150 s that the run goes on. The count of relays only ever rose, which gave
the cause away. A relay looked for rivals in the pause between two digests, and a slow one has no
pause. When it did look, it took any board older than 7 s for a dead relay's. Two things made it
worse. Every device's wait for a vacant lane ran on through a stall, so all stepped in when it ended.
And a reader dropped the digests of a poll that failed, and every entry behind a gap, and then
fetched them from the logs at several requests each.

All were fixed at once, so the table does not say how much each is worth. On real processes, 150
devices squeezed onto a share of one core for a minute came back both before and after the change,
and the longest wait was 50 s before and 57 s after, on a busy machine. So a mild shortage was never
the problem, and the fix does not shorten it.

## The herd

A device that wakes has 4.5 s left, and another's board takes S to show. So on always-stale stores,
77 of 160 devices swept after one write. Now a few dozen claim the lane with an empty board, and most
of those wait S before they sweep. The same run has at most 20 (`takeovers.rs` in the simulator's tests).
Terms are ordered by when their sweep begins, so the winner is the device that would have been first anyway.

## The storm on one machine

With the collapse fixed, the storm still needed more than 32 cores. To profile it on a shared
machine, I folded its writers onto 300 devices, so that each device still read 50 saves a second. My
first profile shrank the trace instead. That gave each device 7 to 16 times its share of files to fetch,
and pointed at the folder's thread pool, which the real storm hardly uses.

A device took 1.39% of a core: 26% of that in signatures, about 20% in the allocator, and about 20% in
the database. After the first three changes below it took 0.90%. Both runs were on a busy machine.

| change | why |
|---|---|
| Check a digest's signatures in one batch | Per signature, in batches of 150 from 100 authors: `verify_strict` 53 µs, ZIP 215 singly 50, ZIP 215 batched 19.5. Dalek's own batch can disagree with its strict check, so two readers could differ. |
| Keep the database's overlay in whole batches | It had two allocations for each row. |
| Encode into a buffer of the right size | `realloc` was 6%. |
| Enrol the admins first, in the lab | Enrolled last, they set off a dozen rotations, since each one missed some joiner. Sponsors [now pause](rotations.md#joiners) to end such a chain. |
| Ask again when both boards are over 3 s old | It costs 0.2 requests a second. |
| Thin link-time optimisation | The lone device went from 0.93 to 0.86%, in runs that differed in other ways too. |

Not taken:

- **Checking only the newest of an author's run.** A relay could then swap the signatures on the
  others, and a reader would keep manifests that it could not pass on.
- **The AVX-512 curve back end.** It gave 12.6 µs, and needs a compiler flag for the whole build.

Two threads for each host, not four, stayed in, but showed no gain that I could separate.

These are all the full runs that reached the start, on a quiet machine and tmpfs:

| build | breaches | p99, longest | `done` | requests | lone device | waited for the host's CPU |
|---|---|---|---|---|---|---|
| the first four changes | none | 18.0, 28.2 s | 59.7 s | 4.3 | 44 MB, 0.93% | 159 core-s |
| all six | **298 late** | 14.7, 40.0 s | 50.2 s | 4.4 | 46 MB, 0.86% | 144 core-s |
| 3f5f527 | none | 15.1, 23.5 s | 57.6 s | 4.3 | 40 MB, 1.0% | 521 core-s |
| 6502639 | not judged: my limit of 550 s ended it | | | | | 2,823 core-s |
| 62b2026, beside other work | none | 16.8, 28.6 s | 68.2 s | 4.5 | 42 MB, 0.92% | |

The late sightings that the report listed were one device's, and all ended 35 s after the first rotation.
That is exactly how long a device with the 16 s lease of a slow link waited for silent relays, and it
looked for a new epoch only then. It may have taken that lease while enrolment filled the machine; the
record did not say. The simulator showed the same stall for such a device, and cf990a6 fixes it.

What is left is flat: no part of a device is above a fifth of its time. It writes about 160 kB a
second, nearly all to its database, which is why 2,000 of them run on tmpfs.

## Looking for margin in the p99

With stores that are stale half the time, 60 devices on virtual time give a p99 of 11.8 s from save to seen
in the storm's five revocations. So the design has 3 s to spare, and the full storm's peaks come
when its moves fill the machine. These changes were tried with a temporary harness, two seeds each, and
none was kept.

| change | median | p99 | requests a second |
|---|---|---|---|
| none | 6.4 s | 11.8 s | 5.6 |
| Sweep every 3 s, all logs at once | 6.8 s | 11.9 s | 5.4 |
| The same, timed to end just before each digest | 5.7 s | 11.3 s | 5.5 |
| Look for a new epoch as soon as both boards are 4 s old | 6.5 s | 11.6 s | 5.6 |

Half a second was not worth a third more gets from each relay, in bursts, when 10,000 logs already strain
one. The tail is made of stale answers, which cost 3 s each at the relay and at the reader.

## Details that the design page leaves out

These are of format 4. Views and reservations do not ring. A writer whose ring is held up may rely on another's, once it has seen the bell change on a quorum.

**Pace.** A device looks for news only as eagerly as someone waits for it.

| device | polls |
|---|---|
| *attentive*: for 70 s after its start, a save or a command, or in a space of up to 16 a colleague's change to its folder. So too after a failed poll, new keys, or a home that goes out, comes back or loses a share | every 1.5 s |
| on duty: an admin, or one with unsaved changes or a part in a change of keys | every 1.5 to 3 s during a watch, and slows within five minutes of it |
| in the *background* | when all that it has proved read is 18.5 s old, which leaves 8.5 s to replace a relay and fetch a file, and 3 s for a fault |

Among over 150 devices, and on stores that are short of requests, more polls would hold news up. There trouble makes no device attentive, and a rest is 3 s longer.

An idle device polls only its pickup and the bell. Hourly it also looks for grants and at 24 logs.

**Up to 16 devices,** a watching device reads recent writers' logs at each poll, and all logs every 6 s or at each poll in the
background. While keys change, those pauses are 0.4 and 4 s.

**Up to 48, if requests take 0.7 to 2.5 s** and none has taken under 80 ms, a device reads every log itself. It asks one more store at once, and for two positions at a time.

**Up to 400, with under six saves in 20 s,** whoever rang sweeps for all, every 16.5 s − 2S, until the watch ends. It puts
the latest entries and every log's length on the first board. The others read that, and the logs that the bell names. If it is
overdue they step in, in growing numbers, and all by the time that their news is 26 s old. A board is dated by the wall clock, so a
device that finds one from the future uses relays for an hour. A smaller error that goes unnoticed can delay news by as much.

**Otherwise** two devices relay, each in its own *lane*. A relay can delay and cannot forge, and what one
omits the other brings. A reader's cost does not depend on the size of the space. Above 150 devices, admins relay last.

| a relay | how often |
|---|---|
| sweeps every log on a quorum | 6 s; 8 s above 3,000 devices |
| reads the logs of up to 500 recent writers, and takes what the other lane's board shows | just before each bulletin |
| puts a *bulletin* in the next of its lane's 128 slots: the signed entries that it has found, and when the next is due | 1.5 s; 3 s above 3,000 devices, or where requests take over 150 ms or are scarce |
| overwrites its *board* with the length of every log, and the number of its latest bulletin | 3 s |
| adds the last 30 s of entries to that if they fit in 8 kB. Otherwise, in format 3 and from 64 devices, it adds those since the last round-up that three bulletins have followed | 3 s |
| in that case also puts a *round-up* of four bulletins, in one of 16 slots. Under new keys it puts the last four again | 6 s |
| rings for the writers | 5 s |

A reader in the background takes both boards and one lane's round-ups, and rests again if both relays are at work and their clocks
agree with its own. Any other follows one lane's bulletins. It asks for each just after its put, and again at once on another
store if it is not there. The wall clock gives the first guess of that moment, and the reader corrects it by
what it finds. Old slots are deleted, so asking early moves no bytes. Every 4.2 s it also reads the other lane's
board, and fetches from the logs whatever that lists and the bulletins have not brought by the next time. When a
bulletin does not come it looks for a new epoch, and when two do not it reads both boards.

**Above 150 devices,** a reader in the background follows no bulletins, however far behind it is. One relay at work lets it rest for 6 s,
and so do its own late polls. Attentive readers check the other lane's board every 6 s. In format 4, each device then downloads an entry about once:

- The first relay's board carries at most 8 kB of entries. The second only sweeps, and follows the first's bulletins. Its board carries
  the entries that the first has yet to publish. Both name a device from an earlier epoch by four bytes, if no other in the chain has those.
- A reader that has rested or fallen behind takes the first lane's round-ups, and single bulletins where those would bring little that is new.
  One that has rested reads on past the board, to the present. While more than two logs are behind, or an enrolment is lacking, it goes further back. Then it turns to the volumes,
  to the second lane while that brings anything new, and last to the logs.
- *Volumes* hold the newest epoch's entries, for a device that has just joined or has been away for over a minute. Each minute the first relay puts the latest in the open volume,
  and closes that at 256 kB. The last 15 closed ones are kept. The open one says how many there are and how far they go, so the next relay carries on.
- From the logs, a device that is no relay or admin takes one copy of each entry that another follows, and asks a quorum for the last. If it holds the entry after a gap, it reads only the gap.
- A device that has just started reads every log before a save only if no relay is at work, or the relays have not brought it up to date in a minute. One that is asked to revoke does not wait for them.
- Bulletins carry every entry of up to 2 MB, so that admissions and closings are not read from the homes. A closing travels without the layers,
  heads and lengths that it repeats of the one before. A reader puts those back, and checks the signature as usual.
- Both boards, and the first lane's bulletins, round-ups and volumes, also go to *mirrors*: three stores that are no homes and not for content only, or one for each 1,500 devices, up to eight.
  A reader asks one, chosen by its id, and waits for as long as the answer keeps coming. If that fails it asks the next, and then the homes. It also asks the homes if the mirror's board is over S + 3 s old,
  so no mirror can make a relay look dead. Mirrors hold manifests, and each epoch's move and look cover all eight. A space with fewer than six stores has none.

**News comes before a closing,** so that a running device needs none of its pages. A revoked device's relayed entry is accepted if an acting admin's
closing names it, or a manifest that follows it, as the head of an unforked chain. Above 150 devices, a device that lacks a few of a closing's
manifests reads their logs first: up to four, or 300 if it relays.

**Group bells.** In format 3, a writer whose chain names 500 devices also rings one of 256 group bells, unless it has saved an
entry in the last 90 s. In an epoch that began with 600 devices, a sweep reads those bells, the groups that rang within a watch, and
the logs that grew within 90 s + S. It reads every log only as a term begins, and every two minutes.

A lane goes on from epoch to epoch, with its relay, its sweep and every wait for it. A relay looks for
a new epoch at least every 2.5 s. A reader that is there first also reads the lane in the other open epochs, for
2S + E or a drain, whichever is longer, even if they are closed meanwhile.

A lane is vacant when it has had no bulletin for S + 2.5 s, or no new board for S + 4 s. Each device then draws a rank. Up to 48 *claim*
the lane at once, with an empty board. About two of them begin to sweep at once, and most only after S,
if they have seen no better claim by then, or their own sweep is due. The other devices step in after that, in growing numbers, and
all before the 30 s run out. A newcomer yields to an established relay, and otherwise the one that began
to sweep later does. A relay keeps its lane through an outage of up to 25 s. When the bell has been still for a whole watch, a relay publishes the rings that it has
covered and stops. A reader goes idle once both lanes cover the rings that it sees.

**Under overload** every fallback adds to the load, so each is held back by how late the device's
own polls run, two in a row. Its wait for a vacant lane runs down up to five times slower, and only from poll to
poll; any new board, however late, ends it. A relay looks for rivals even while its own puts hang. A
reader keeps the entries that it cannot accept yet. While more than 12 logs are behind, it goes back to the last 112
bulletins of each lane, and only then to the logs. It reads those a few at a time, and doubles the number only while they come
within L. Above about 190 devices it starts with fewer, and stops once requests take L/8. A closing of up to 1 MB travels in
the bulletins too.

**Where a takeover would be late,** with S above 3 s or L above 2.5 s, a device in a space of up to 150
sweeps every log itself whenever its news is 22 to 26 s old and the relays are behind. That sweep runs beside its polls. With S above 3 s relays
also sweep every 3 s. Where even live relays would be late, with S above 9.75 s, or less on a slow link, or
with requests of over a second, it always sweeps. It then pauses about as long as an idle device does, and at
least 0.1 s for each device, which bounds the cost at 20 gets a second for each epoch that may still grow. Each
device decides for itself, and goes back to relays when S + 2(L − 2 s) passes 25 s, since nothing keeps the
promise then. After an outage, any device in a space of that size sweeps once if its news is 18 s old.

A write pays staleness once when it is read directly, twice through a relay, and up to four times if
every relay dies. [Performance](../docs/reference/performance.md#staleness-and-latency) gives the bounds within which the
30 s promise holds. Past them nothing is lost, news is later, and `status` says so.
