# Each entry once, and not from the homes

## The problem

In the storm of 2,000, boards were 15 GB of the traffic, eight times the bulletins. Each carried the last 4 to 10 s of entries, and every reader took two
at each poll. With 10,000 devices the homes ran out of bytes while others joined, and nobody had checked which objects did that.

All figures are single runs on virtual time, unless they say otherwise. **None of this was measured with 2,000 running devices when it was written.**

```sh
cranny-lab census --seed 11 --devices 130 --absent 520 --writers 50 --rate 25 --bytes 1000 --stores 20 \
  --latency 40ms --p99 300ms --warm-up 85s --calm 30s --revocations 3 --gap 35s
```

## What each step gained

The bytes are kB a second for each device, over the whole run. The bulletins themselves are 5.7. Later rows also have others' changes to revocation.

| build | boards | bulletins and round-ups | attentive: median, p99 | background: p99 |
|---|---:|---:|---|---:|
| ecf28a29 | 8.1 | 5.0 | 3.1, 9.0 s | 18.5 s |
| boards without entries; the second relay follows the first; mirrors | 0.8 | 7.1 | 3.3, 10.8 s | 18.2 s |
| and quicker relays, volumes and abridged closings (a95420af) | 0.7 | 6.4 | 2.4, 9.0 s | 17.8 s |
| and short ids, and slots that are emptied ahead (56482dc8) | 0.7 | 5.9 | 2.4, 7.5 s | 16.8 s |

So news fell from 13.1 to 6.6 kB a second. With seed 12 it was 14.2 and 6.6. While the mirrors answer, little but the boards comes from the homes.
Short ids gain nothing with 50 writers. By arithmetic they take a list of 2,000 logs from 34 to 12 kB.

**The price is requests.** A calm reader makes 2.2 a second where it made 1.3 to 1.4, since it takes single bulletins in place of an overlap. The added ones go to the mirrors.
By a bucket's prices a get is worth 4 kB, so that pays only in a busy space. A board therefore keeps its entries while they fit in 8 kB.
The first relay uploads twice as much or more, and a move deletes 160 more names on each of up to eight stores.

## The second board

A reader holds its news against the second relay's list, whose sweep often finds entries a second before the first relay does.

| how a reader gets those | verdict |
|---|---|
| from the logs, or from the second lane's bulletins | Hundreds of gets from the homes, or a second copy of 10 s of news. |
| at its next poll | A relay that leaves a writer out would delay it past 30 s. |
| the second relay lists them only seconds later | That shortens every rest, and a board would no longer match its bulletin's number. |
| **the second board carries just those** | No proof changes. |

## Where a save's time went

I had blamed the readers. Timing each entry showed that the relay took 1.9 s at the median to find it, and 3.8 s at p90. Publishing and reading took 0.4 s each.
A quorum's answer is stale one time in four, and one such answer held up all of a busy writer's later entries. A relay now asks for as many entries as that writer usually
adds, and asks again at once for a gap before one that it finds. It also starts 0.25 s sooner, and looks for keys every 0.5 s while a change is coming.

The p99 is made of saves that wait 4 to 7 s for a ballot. Those then took 5.6 s more to be seen, before these changes.

## The collapse

```sh
cranny-lab census --seed 21 --devices 60 --absent 150 --joiners 600 --writers 15 --rate 8 --bytes 1000 --stores 9 \
  --latency 40ms --p99 300ms --warm-up 80s --calm 90s --revocations 0 [--byte-limit 2000000]
```

The first row is this build with the crowd's rules switched off.

| | MB from logs; from bulletins | with the limit | late | a save: median, longest |
|---|---|---|---:|---|
| as in format 3 | 225; 3 | 427; 5 | 3,538 | 42, 92 s |
| large entries in bulletins, on mirrors | 16; 170 | 51; 388 | 2,483 | 6, 48 s |

**It is the sponsor's log entries.** They were too large for a bulletin, so each device took two copies from the homes, and more once those were slow.
**A burst that the mirrors cannot pass is still late.** A stand-in store shows no progress while an object queues, so readers give up and go to the homes.
On a real link they wait up to 20 s for an answer that keeps coming, which was not measured. Enrolments are not split, and a joiner still reads the sponsor's log from the homes.

The plan was to replace large entries by pointers to uploads. Bulletins need no new fact, and leave the logs whole.

## Readers that are behind

A reader that woke took the board's proof at once, although it lacked thousands of entries. It then went back only as far as that proof, and read the rest from the logs.
With that mended and no volumes, five minutes' sleep cost 2,749 gets for 1,200 entries. With volumes it costs under 150. Volumes belong to one relay's term, so
a sleeper still reads the logs across a change of relays.

With `--starve 4s` and 70 devices, seeds 11 and 12 had 109 and 3,225 late sightings before, and 237 and 350 after. That shows no more than that it is no worse.
Starved writers still make 25 to 35 gets of logs a second while keys change, mostly to look for closings and to read their own entries back.

## Closings

A closing lists every layer. An index would change the closing itself, and with it forks, compaction and the move. Relays instead leave out what the closing before
has, and readers put that back before they check the signature. A joiner still reads the whole closing, and each device still stores it. No old space was measured.

## Connections

A device in the background kept two connections to each home for 50 s, and up to six for 5 s, although its next poll was 12 s off. It now keeps one, and dials about three more at each poll.
One real storm of 200, nearly all attentive, had 1,261 at a home in the median second and 1,904 at most. So an attentive device holds five or six, and that was not cut.

## The ways to find news

Each was switched off in turn, for one seed. All stay.

| way | where | with it | without |
|---|---|---|---|
| one sweep for all, in calm | 36 devices, a save in 100 s | 0.65 requests a second | 1.22 |
| own sweeps on a long link | 24 devices, 700 ms, S = 7 s | none late | 5 late, and twice the wait |
| shared sweeps under a rate limit | the simulator's tests of rates | all pass | 6 of 14 fail |
| own sweeps when relays are behind | `envelope`: 30 devices, 500 ms, S = 7 s, relays die | 27 s | 50 s |
| own sweeps always | 60 ms, S = 12 s, busy | 19 s | 27 s; in another run every device became a relay |
| group bells | 1,420 devices, while keys change | 350 gets a second for a relay | 785 |
| a relay reads the logs that the bell names | 170 devices, a save in 2 s | p99 6.3 s | 8.1 s |

That found an older fault. A device that had claimed a lane read nothing for S, even if its own sweep was due. With S = 7 s and all relays dead, the longest wait
in 16 seeds was 31.7 s. It is now 26.7 s.

## Wrong guesses

- I counted a closed epoch's entries as unpublished, so the mean board stayed at 15 kB.
- I took a stale answer for "not found". It is the slot's object from a lap before, and one was fetched three times at 65 kB. Slots are now emptied ahead, round-ups too.
- A reader went to the second lane for one stale bulletin, and took 27 kB from the homes. I first blamed the test for counting leases.
- Reading on past the board, one bulletin at a time, kept a starved device chasing the present. One run had 929 late sightings.

## Next

A home's requests are barely lower. Most are looks for grants, eight gets each, and during a revocation the deletion of logs and the looks at them. The relays' sweeps are
about a fifth, by estimate. Run the storm of 2,000 with `--get-limit 5500 --write-limit 3500` first, which has not been done.
