# Silent stores, and stores that ration requests

Real figures are single runs of an unoptimised build on a busy machine. "Simulated" ones are four seeds
of a temporary harness on virtual time, with log-normal latency. The first changes were made together,
and where a row names several, their shares were not separated.

## No waiting for time-outs

| change | measure | before | after |
|---|---|---|---|
| Ask again when no other store is left | news after 3 s of dropped requests, then a silent store | 57 s | under 5 s |
| Overlap the epochs in a blob's search, and begin with the one that it was put in | file after four revocations, one store silent | 60 s | 0.4 s |
| Keep looking until S has passed, although a store failed | a file that shows 2 s late, one store out | not measured | 2 s |
| After a refused copy, ask the third store for its own | late catalogue entries in `full-stores` | 17 | 0 |
| A parity for each lost share | a device that was off, one home refilled and one out | never | 0.2 s |

Repeats must not feed an overload. So a request is repeated only if the store has answered a later one,
or as that store's one probe. At first the reads that waited for the lease took every probe, and the
renewal that they waited for got none.

Only its device can open a share, so an admin cannot make a new one. A copy of another store's share
would leave two on one store, which survives a cut-off. The exclusive or of the other two does not.

## Slow links

| build | `storm`, 100 devices, 350 to 4,000 ms, S = 7 s: late; requests a second | `faults`, 40 devices, 150 to 1,500 ms: late |
|---|---|---|
| 2dfd085 | 13; 61 | 150 |
| e437ea1: hedging, and relays with a sweep when they fall behind | **888**; 44 | 170 |
| 26e3178: such links sweep again, and each log is accepted as it is read | 2, by under 0.5 s; 68 | 136 |

Simulated, the first trace had 17 to 220 late before and none after, and the second 125 to 967 before
and 0 to 247 after. Relays alone would cost 8 requests a second on the first, with 68 to 419 late, so the
promise was kept and the cost was not. A sweep reads two or three epochs while revocations keep coming.

What is late in `faults` takes 30 to 33 s. Each case spans a time when one home is out and another has
lost its disk and is not repaired yet, so that no device can renew its lease.

## Rate limits

Polls now pause by how long they take, moves slow to a trickle, and a refused renewal backs off.

| devices, requests a second | before | after: save to file; `cut off` |
|---|---|---|
| 2, 5 | starved | 3 to 14 s |
| 4, 10 | 76 to 226 s; 180 s | 3 to 28 s; 7 s |
| 8, 20 | not measured | 13 to 40 s; 8 s |
| 8, 10 | nothing arrives; over 60 s | **50 to 130 s, and half not within the run; over 60 s** |

The last row is not solved. All start at once, one saves every 10 s, and one is revoked. A poll of eight
devices costs about 14 requests and a save about 30 over all devices, which is 9 a second at the slowest
pace that keeps the promise. That leaves nothing for a start or a rotation. On virtual time it holds with
a save every 30 s. It needs a cheaper poll, and so a bell that says who wrote.

The replay `rationed-store`, with a save every 5 s, has 75 late sightings and `cut off` after 30 s.

What did not help: random rests before each renewal, and after a look for grants that came too late.
What did: the long epoch lease as soon as looks are slow, since they took a third of the allowance and
often outlasted the lease that they were to give. For a while I tuned the path for refusals with no
`Retry-After`, and the stand-in store sends one. A long run of 503s also first passed for a rate limit,
and slowed the polls after the outage.

## Sharing a sweep

A count by kind showed that half of the ten requests went on logs, and that eight sweeps leave no room at any pace that
keeps the promise. A bell that names the writer would not help, since a lost ring still calls for the sweep. Relays need
every device to agree on a mode, and two of them cost as much as they save here. So whoever sweeps leaves a board, and
the others read that. Without a revocation, eight devices that save every 5 s then use about 6.5 requests a second, and
a file takes 7 to 24 s on virtual time.

| step, on `rationed-store` with the real program | late files; `cut off` |
|---|---|
| before, two seeds | 32 and 55; 32 and 74 s |
| a shared board, the same seeds | 7 and 30; 12 and 38 s |
| and a claim before a first sweep, an order for stepping in, the long epoch lease, and a drain that gives way: six seeds | 1 to 18; 12 to 34 s |

Most of the work was in keeping a slow sweeper from drawing in others, since each adds to what made it slow. Letting a
cut-off hold back its device's other work, and holding the drain back for a minute, together took the median `cut off` of twelve
seeds on virtual time from 8 to 6.5 s, and the median of their latest files from 45 to 41 s. Real replays vary too much to show either.

A revocation is still too much. Its cut-off, rotation, eight changes of keys and doubled sweeps come to about 250 requests,
on a store that has two or three a second to spare. A refusal pauses a device for a second, which often costs its lease
too, and no device can make another wait. Two things would shorten the cut-off and were not done: asking again before the
store's `Retry-After`, and reading a deletion back fewer than 16 times.

A later count of one `rationed-store` run found the store saturated before the revocation too. Of each ten requests, about
four read logs, a quarter of those a device's own, and two renewed leases. Two devices also took turns as the sweeper for 40 s.

## Overload

Abandoned requests now keep at most eight connections to a store, and the search for missed devices
makes one pass over the roster for each epoch, not each pair. That is not enough. `storm-twenty` with 500
running devices in a roster of 2,000, unoptimised on 8 cores, saturated them. 200 s after its last save
three devices were still busy, an admin among them, and no revocation was done. It held up to 60
connections for each device.
