# Shorter waits on the way to `done`

## The problem

After [two rounds](time-to-done.md), a revocation by an admin that had not signed last still took five waits of S and about 58 round trips in a relayed space.
With the revoker killed it took up to a minute.

Unless they say otherwise, figures are on virtual time with every checker running: 40 devices, 12 stores, S = 3 s, five saves a second, and five revocations 27 s apart by two admins in turn,
one of them of an admin. Round trips are log-logistic, with a median of 40 ms and a 99th percentile of 300 ms, or 150 and 1,500, or 350 and 4,000 with S = 7 s. The program is
`crates/sim/examples/revocations.rs` in the commit "Time the storm's revocations on virtual time, over links with a heavy tail". Its figures for "before" are close to those of real processes: 25, 50 and 158 s.

| worst `done`; longest save | before, 3 or 4 seeds | after | seeds |
|---|---|---|---:|
| 40 ms | 25.4; 8.9 s | 19.4; 8.0 s | 6 |
| the revoker killed after 1 s | 55.9; 37.1 s | 28.0; 14.8 s | 10 |
| 150 ms | 56.0; 23.7 s | 44.1; 13.4 s | 4 |
| 350 ms | 193; 126 s | 162; 118 s | 4 |

"After" also has the changes to news, leases and the move that were made beside these. The tables below switch one thing off at a time.

On real processes, 8286cd2d ran beside the new build with `--devices 60 --stores 12 --seconds 150`. These are development builds on a heavily loaded machine, so they only confirm the direction.

| worst `done` of each run | 8286cd2d | after |
|---|---|---|
| `storm` | 24.4, 27.5, 26.6 s | 19.6, 23.3, 21.7 s |
| `storm-admin` | 23.9, 25.2, 37.1 s | 25.4, 27.0, 24.8 s |
| its longest save | 10.5, 9.2, 11.4 s | 14.8, 14.3, 12.5 s |
| `--latency-ms 150 1500` | 44.6 s | 37.8 s |
| `--latency-ms 350 4000 --stale 7` | 171 s | 133 s |

Three of the eight new runs failed the checker. The first of each storm counted 65 and 50 objects that admins had put at the start. That ended once attestations were sent as control objects.
The third `storm`, seed 908, counted one report to the revoked admin. A resting device had overwritten it 2.4 s before, after `done`. The store probably served the older one, which the checker
dates by the latest put. No record was kept to prove that.

## One wait in the ballot

Only the sum of an accepting admin's wait and an outbidding admin's matters, so both go in the first step. `crates/model/src/waits.rs` checks that in ticks, with crashes,
one admin revoking the other, and admins that differ on S. Here b is an admin's own bound and c the chain's.

| first and second wait | verdict |
|---|---|
| 2b and 0 | Refuted. An admin that has raised its bound no longer makes up for one that has not. |
| b + c and b − c, beside a program that waits b twice | Refuted, so it needs format 3. |
| 2b and 2(b − c) | Not built. It waits longer than before while a bound is raised. |
| **b + c and b − c** | Every pair's sum is what it was. |

The last signer's `done` fell from 20.0 to 16.6 s, and its users' saves hardly wait. Other admins gain nothing. I first took the larger of b and c. A script in which a thief
raises S to a day then hung, because its victim could no longer lower it. What moves is now at most b.

Quicker admissions exposed an older race. A lost device's second entry escaped its revocation if an admin's letter brought its papers before its sponsor's log did.

## Draining during the ballot

`crates/model/src/hold.rs` has the protocol, and a schedule that breaks a promise for each of ten conditions left out. Three designs came before it.

| design | verdict |
|---|---|
| The hold is the signed request, and lasts until an epoch excludes its target. | A stolen admin can make an epoch that excludes itself. If the revoker dies, nobody can put anything, not even a request. So a hold runs out, and names the admins that may lift it. |
| The grant overwrites the hold. | Refuted twice. A grant with a stale commit gives a lease. A hold that lands late hides the grant, and once it runs out its device saves in a closed epoch. |
| A hold refuses every put but hints, and the closing follows the commit at once. | The model passed it. But about 70 callers would each have had to choose a kind of lease, and hints would have needed a sweep of their own. A revoked device's last saves already hold the closing until S after the commit. |
| **A hold confirms nothing, and shortens the leases.** | One branch where a look becomes a lease. It gains about a second less. |

| switched off | mean `done` at 20 ms | at 150 ms |
|---|---:|---:|
| nothing | 15.4 s | 32.3 s |
| holds | 18.1 s | 35.4 s |
| helpers offering during the ballot | | 33.5 s |

These and the next table have 30 devices and revocations 55 s apart, by an admin that did not sign last. A mean at 150 ms is of 12, and good to about a second.

The holds cost six more puts for each device, and a stolen admin can [delay saves](../docs/design/security.md) with them. Three things went wrong when they were built:

- The shorter drain left 6 to 11 helpers of 32 at 150 ms. Devices now offer when they hear the request, and a large move with a small crew waits out the whole drain.
- A blob that was put under a hold was still stale when its mover looked, which probably cost one run 5 s. Content now waits.
- A dead revoker's hold stopped its heir's signs of work, so the third admin outbid that one, and they duelled: 49 s where it is now 28.

## Taking over

An heir waited for its turn, then for the signs to lapse, and then for the open ballot. It now times one silence, from the last sign that it read. Alone, that took the
worst `done` from 56 to 38 s and the longest save from 37 to 14.5 s. The rest came from holds, and from the job's admin taking on a dead helper's pieces beside its own read-backs:
each such round had cost another S.

It has a price. A revoker used to die before its first vote in about half of the runs, and the last signer then decided in one step, with saves waiting 10 s. The vote is now always out within that second.

## Round trips

The slope between constant links of 20 and 220 ms fell from 58 round trips to 39 without holds, and from 25 to 16 as far as the closing. With nine devices it fell from about 31 to 23.

| switched off | moves | at 220 ms | at 150 ms, uneven |
|---|---|---:|---:|
| reading votes and opening mailboxes beside the request | first vote | +0.5 s | +1.0 s |
| asking all three homes at once for a letter, in place of the third afterwards | decision | +0.7 s | +0.5 s |
| asking all three in a ballot's other reads | decision | | +0.5 s |
| repeating slow letters and commits, and reading six letters at once | start of the drain | +0.2 s | +0.9 s |
| reading each helper's log at its own pace, in place of rounds that wait for the slowest | `done` | | +3.0 s |
| repeating the last request of a batch, which nothing later overtakes | start of the drain | | +0.8 s |
| reserving the archive's upload beside the last look | closing | 0 | |
| a ballot's look for grants that needs no lease | decision | | 0 |

The reservation gained nothing because these admins had saved, and so had a spare one. The look stays, since a held device on a slow link may get no lease.
A mover now weighs its requests by its usual round trip, since the quickest is a tenth of that on these links. The mean fell by 1.2 to 1.4 s, in a build with other changes too.
Admins also read their mailboxes while idle: after 2,000 admissions, the first ballot and drain had read 98 MB of letters. That gain is not measured.

The witnesses' reads run beside the markers' wait, and cost nothing at this size. A store's count is read before its markers, which is one round trip at most.

## What is left

- **Slow links.** Every phase of a job waits for the slowest of 32 helpers: hearing of it, deleting, saying so, reading back. At 350 ms a job takes over 30 s, so revocations 27 s apart queue, and get no holds.
- **A revoker that dies later.** Killed as it publishes, `done` takes 38 s; in its drain, 56 s; in its job, 66 s. Signs of work throughout the drain would save about 18 s of the second (estimate).
- `thief --lenders` 8100057 stayed `cut off` on a writer that swept a restored store after the admins' last rotation. It waits for the lenders' word in a later epoch, which no admin began. [That is fixed](bugs/writer-that-sweeps-waits-for-lenders-for-ever.md).
  `both` 8100046 called a device cut off that had moved its pickup, after thieves had erased and forged records. Neither has a script, and both seeds hold only for a build that was not kept.

## All changes together, at 200 devices

f2c801d8 and 46dc7acc took turns on a quiet 32-core machine, with development builds and these three replays side by side. Each was
`trace NAME --seed N --devices 200 --stores 12 --seconds 100`, on the seeds 8801 to 8803. Revocations are then 18 s apart and overlap, which may enlarge the gain.

| | worst `done`, before | after | requests a second for each device, before | after |
|---|---|---|---|---|
| `storm` | 29.9, 33.8, 32.4 s | 21.6\*, 21.1, 24.9 s | 12.8 to 14.2 | 13.3 to 14.1 |
| `storm --stale 0` | 12.9, 12.9, 13.6 s | 11.7, 11.4, 11.5\* s | 10.0 to 10.4 | 11.0 to 11.8 |
| `storm-admin` | 33.0, 54.2, 59.7 s | 32.0, 33.8\*, 26.6 s | 13.8 to 15.9 | 13.5 to 14.0 |

The last row's gain is within the earlier range. Its longest save went from 15, 45 and 45 s to 14 or 15 s. With S = 0 the p99 from save to seen rose from 4 to 18 s, which is the readers that rest.
**Resting saved no requests in the first two rows,** though it does on virtual time between revocations.

\* **The checker reported a false `done`,** which it did in none of the nine earlier runs. Each first breach is a report that was served to the revoked admin's keys, and that its device had put again under a second after `done`.
The first guess was a stale answer that the checker misdates. That cannot explain S = 0. The cracker may also count a report that holds no offer as a gain. No record was kept, so neither guess is tested.
By reading `logs/report.rs`, what a device puts for an admin that it knows to be revoked has no epoch and no offer.
A later record showed that [the checker was wrong](bugs/old-report-beside-a-blank-one.md).

## Finer rules of holds

[The design](../docs/design/revocation.md) has the main path. These details were moved from that page.

Above 16 devices, most of the drain passes during the ballot. An admin that opens one on a revocation waits S/2, unless it expects [a single wait](../docs/design/chain.md#deciding-a-record).
If within ⅔ S of that no earlier epoch is open, and no earlier revocation's move has pieces left to delete, it puts a *hold* under the next grant name of each device that stays, on every home store.

A look that finds a hold confirms no put, and the leases that it gives are ¾ P shorter. That lasts until one of the admins that stay has rotated, or for the time that the
hold names, at most 45 s. A device obeys each admin once in an epoch. The grant lies under a second name, which a hold that lands late cannot overwrite. Both stay.

The last look then begins a whole drain after the holds, and at least S after the commit. The closing follows at least P/4 later. The holds count for nothing unless:

- the commit was on every home store S before the first of them could run out, and this admin had put none in that epoch before;
- the last look finds no other admin's vote that accepts a record or outbids this ballot. A rival that finds a hold counts it as a vote;
- the home stores, the staleness bound and the admins that stay are as they were.
