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

## Finer rules

[Slow and busy stores](../docs/design/pacing.md) gives the outline of these.

No read waits out a time-out while another answer would do. A read asks as few home stores as it needs, or all for a cut-off or a ballot. On a long link it also asks all for grants, its seat and its own log.
After twice the mean time of the device's recent requests, and at least 250 ms, it asks the next. When
none is left it asks again, after a second or more: any store that has since answered a later request,
and otherwise with one request at a time for each store. It sends no copy to a store that has refused a request meanwhile, nor while an answer is coming in.
A request that holds up a whole phase is sent again sooner, after three times the quickest of the last three renewals.

A device sends a slow request again only while its recent repeats, those after failures included, are under a tenth of its requests and eight more. Leases, grants, letters, cut-offs and the looks
that confirm a save are exempt.

A blob is looked for in the next epoch as soon
as the stores that have answered lack it, and again until S has passed. A small save puts a piece again after 6 s if its
store answers a look at once. A device has one such put on its way at a time.

A request that fails is repeated by itself, up to five times, so a step that needs thousands is as likely to finish as one that needs three. A store that has failed
four of one verb, one after another, is out, and gets no repeats until it serves one. Nor is a silent store waited for twice. Each try of a put needs its leases anew, and one that
failed may still land. So these are never put again: a pickup's share, a bid for a turn, a mark for the seat, a count, a token, and a blob on a store where a failed put can harm another.
A rotation that is tried again puts only the grants that are missing, unless a home has been out meanwhile, or the homes lack the last grant of an earlier try. It asks for those S after the rest are out.

All of an admin's looks at old names share one window of 256 to 4,096 requests, which it keeps just wide enough to fill its own line. A ballot or a save then queues for under 40 ms behind them.
One store gets up to 256 at a time. Beside a look that a revocation waits for, the others get a sixteenth of the window.

Devices cannot agree on shares of a rate limit, so each kind of work gives way by itself when a store
refuses requests. That takes one that asks for brief pauses, or serves other requests in between. A refusal is put down to chance if it is
the only one in 20 requests, or if at most 14% are refused and fewer than four in a row.

| work | while the home stores are short of requests |
|---|---|
| cut-off | goes on, and asks again soonest. Its device only polls meanwhile, for up to S + 12 s. |
| rotation | goes on |
| saves | go on. While sweeps are shared, a save waits up to 90 s to begin if news is old, keys are new or the stores were short in the last 3 s. |
| polls | pause four times as long as the last one took, up to 18 s − S, and longer only if polls take over a third of the time |
| moves, upkeep | send a request every 20 ms to 8 s (3 s for a control object). While sweeps are shared, a move leaves the first 30 s to new keys. |
| upkeep's reads of control objects | go 3 s apart for half a minute, and then twice as fast every 20 s. Any refusal within 90 s starts that again. |
| a running device's checks of its own log | wait until 40 s after the last shortage, or for five minutes |

A device that an account has served 400 requests in one second knows that its limit is large, as S3's is. Refusals then slow its moves and upkeep to between a half and a sixth of that peak, and nothing else.
That ends once three in four of its requests are refused, or the store asks for pauses.

**Shared sweeps.** In a space of 4 to 16 devices, one whose poll takes 1.5 s for want of requests stops
sweeping for itself, until 90 s after the last shortage, or for the sweeper after its last refusal. Whoever swept last does so again every 7 to 11 s,
and puts the latest entries and the length of every log on the first [board](../docs/design/news.md). The others
read that just after, and hold the long epoch lease. If the board is 9 s overdue they step in, in an order
that all compute, and 19 s later while the store is still short or keys are changing. Once it has not been short for 24 s, none
waits past the promise. Each still sweeps for
itself every four to eight minutes, which bounds how long a lying sweeper can hide a write.

A device that is still refused after 15 s of sharing takes the limit to stand. It then counts its homes as short, and shares on, until three minutes after its last
refusal, and at most six after the last shortage. Only the holds on saves and on a move still go by that shortage.
