# Seeds after format 3

Format 3, witnesses, pinned links and store counts changed the protocol together. Each row is the first run of new seeds, at `56d3a667`.

| `cranny-lab sim --against` | seeds | run | failed | checks of `done` that needed an excuse |
|---|---|---:|---:|---:|
| `faults` | 6101000100..6101002000 | 1,900 | 1 | 95 of 7,164 |
| `faults --lenders` | 6102000000..6102002000 | 2,000 | 0 | 253 of 11,447 |
| `thief` | 6103000000..6103000250 | 250 | 0 | 304 of 1,421 |
| `both` | 6104000000..6104000250 | 250 | 0 | 279 of 1,322 |

`clones` alone, `--dense` and later commits were not swept.

## A count that lands late

In `faults` 6101000942 an admin, node 6, stays in an old epoch for good, and its refreshes fail. The fault came with [store counts](stores-that-go-back.md).

| time | what happens |
|---|---|
| until 100 s | One request in ten fails, and a failed put may land up to 60 s later. |
| 31 s | Home store 1 is destroyed. No epoch says so yet. |
| 103.1 s | Node 6 finds an old count on home store 0, which nobody restored. It stops counting that store's "not found". |
| 103.4 s on | Another admin commits two epochs. Node 6 has one home left whose "not found" counts, so no look for grants ends. It never learns that store 1 is destroyed. |

The first guess was a deadlock, since its status never changed again. A log of its requests showed it asking on and on.

A script gives the same stall with a mere outage. Make one put of the count late, raise the count twice, stop another home, let the put land, and look.
The admin then misses a colleague's save for over 30 s.

| remedy | verdict |
|---|---|
| Ignore an old count that a failed put explains. | Unsafe. That put may have landed on a store that really went back. |
| Never send a count twice, and remember the unanswered ones. If one of those shows, sweep and refill the store but go on counting it. | Tried: about 20 lines in `restores/counts.rs`, and a condition on `unfilled` in `note_gone_back`. The script then passes. The list is in memory, so a put from before a restart still misleads. |
| Take up the commits that a failed look has found. | Not tried. It could also free an admin after a real restore, but does nothing for an outage. |

The second was chosen. Its script is in `shortfalls.rs`. The first 100 seeds from 6101000000 passed too.
