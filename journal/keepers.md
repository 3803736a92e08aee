# Keepers, and a space with a past

## The problem

Every storm had run in a space that was minutes old. In an old one `done` grew with every save ever made, and a lender that vaulted small saves one by one took 200 requests for each.
[Names now end](names-that-end.md) with a bundling. This entry is about the routine that keeps the rest small, and what it costs.

## Choices

| question | chosen | instead of |
|---|---|---|
| small saves | They wait for a bundle, which is vaulted. The first 500 go singly, so that a new vault shows that it works. | Vaulting them singly when bundling falls behind. That would add load at the worst time, and what stops a bundling stops a move too. |
| when to move | By count or bytes, and never for bytes if the move would carry more than it deletes. | Daily as well. A quiet space would carry its 8,000 loose saves every day. |
| a slow space | It moves as soon as a round is vaulted, while little is loose. | Waiting for 16,000 members, which each `done` would ask for meanwhile. |
| which keeper vaults | The newest epoch's issuer. | The lowest id, which needs a change of keys of its own. |

**A wrong guess:** that a round's bundles come of age together. They are sorted by path, so the first brought a move, and the rest another. Two rounds took seven changes of keys. Waiting for the last bundle made that four.

**Found by profiling:** each store's late look listed every member on every store. On 100 stores that took most of the census's time. They now share a listing. The gain was not measured.

## `done` against age

On virtual time, one seed, with two keepers, a roster of 2,000, 100 stores and a save a second. The build was from before [any admin could close in 9 s](one-wait-for-any-admin.md), and no figure has a large archive.

```sh
cranny-lab census --seed 541 --devices 12 --absent 1988 --writers 9 --lenders 2 --stores 100 --latency 40ms --p99 300ms \
  --device-rate 10000 --bytes 1000 --rate 1 --warm-up 1s --loaded N --calm 1100s --revocations 2 --gap 1100s
```

| case | `done` |
|---|---|
| after 12,000 saves | 28.4, 29.8 s |
| after 100,000 | 28.3, 25.6 s |
| with over 7,000 saves loose; during a routine move; two minutes after a change of keys (seeds 531 to 533) | 31.4; 31.5; 35.1 s |
| **at 50 saves a second**, after 17 minutes of that, with 24 running (seed 542) | **80 to 98 s.** Nothing was late. |

So it is flat, and misses the 28 s. In the third row the closing came after 18 to 19 s.

**The peak misses its 45 s by far.** Admins and movers make about a million gets for each revocation, and the look at the last 16 minutes ends last. `cut off` took up to 12 s, the closing 21 to 27 s, and saves 17 s at p99.
That look seems to starve the revoker's own requests at 10,000 a second, which was not traced. Begin there: have it yield to the cut-off, the ballot and the drain, and share it among the keepers.

On real processes, with 40 devices, 12 stores, 20,000 documents and five revocations, on a machine whose load was two to four times its cores. The build was older still.

| `trace lived-in --rate 1`, seed 71 | `done` |
|---|---|
| after 1,000 saves | 29, 21, 21, 21, 22 s |
| after 100,000 | 33, 38, 42, 27, 27 s |

So the older space was about 12 s slower at the median, which the census does not show. These are single runs, at different loads, and the young space did not rest first: whether age or load made the gap is open.

Nothing was lost or late, and no `done` was false. The cracker was stopped with names left to try.

**The million has not been run,** but [771,867 saves have](lived-in-at-full-size.md), on several machines. On one, loading took 500 s for 100,000 saves with 37 writers. The first replay loads and rests, and the others reuse its disks. The documents are of 1 kB, so they pack into far fewer blobs than 5 TB would.

```sh
for run in "1 1" "2 1" "3 50"; do set -- $run
  cranny-lab trace lived-in --saves 1000000 --absent 1850 --seed $1 --rate $2 | cranny-lab replay - --disks DIR --settle 300s --census
done
# With --seconds 4620, twenty revocations fall in an hour.
```

A restored copy is another disk to its device, which finds its seat again before the clock starts. At that size, expect the archive's move and the keeper's scan of all versions in each pass to show first.

## What the routine costs

From `census --lenders 2 --admins 2`, at $0.40 a million gets and $5 a million puts.

| month | requests | cost |
|---|---|---:|
| quiet: routine moves | none | nothing |
| quiet: each keeper's listening, at `--rate 0` | 11.9 million gets, 0.2 million puts | $5.80 |
| busy, with 720,000 saves and a roster of 2,000: bundling, vaulting, 180 changes of keys and the first looks. Scaled from 16,000 saves at `--rate 5`, seed 522. | 50 million gets, 1.4 million puts, 7 million deletions | $27 |
| the same: three later looks by each keeper, estimated | 60 million gets | $24 |

A busy month also downloads about 120 GB, with an archive of 300 MB. Two thirds of a quiet keeper's requests renew the leases for reading the knock.

## Figures that the guide leaves out

Each row is one run of [`crates/lab/scripts/lenders`](../crates/lab/scripts/lenders) with a development build, on 25
virtual machines: a keeper with 8 cores, 8 writers with 2, and 16 stand-in stores with 1. Stores take 40 ms at the median
and 300 ms at p99, and their answers are up to 3 s stale. Files are of 256 MiB, and the writers save two small ones a second throughout. With a keeper, the
thief first borrows all that it may, fetches none of it, and forges the receipts. `cut off` took about 5 s in every run.

| archive | full move: `done` | written by then | with a keeper: `done` | written by then |
|---|---:|---:|---:|---:|
| 1 GB | 20 s | 1.6 GB | 21 s | 0.40 GB |
| 11 GB | 37 s | 16 GB | 22 s | 0.41 GB |
| 107 GB | 228 s | 162 GB | 47 s | 0.47 GB |
| 107 GB, and the thief also fetches 0.5 GB | | | 50 s; `moved` at 62 s | 0.49 GB |

After `moved` the thief's keys opened nothing. The last two rows also moved about 3,000 small files, new or borrowed.

A longer `--after` leaves more for `done` to move. These runs add as many recent bytes to the 107 GB as a busy space would have, though in
fewer saves. Prices are $0.40 a million gets, $5 a million puts, and 0 to 9 cents for each GB downloaded.

| `--after` | recent content | `done` | cost |
|---|---:|---:|---|
| `1h` | 0.2 GB | 54 s | $0.09 to $0.15 |
| `1d` | 5 GB | 62 s | $0.12 to $0.66 |
| `7d` | 35 GB | 119 s | about $0.30 to $3.70, from the rows beside it |
| no keeper | 107 GB | 228 s | $0.55 to $11 |

**5 TB is extrapolated** from those runs, for 750,000 documents, with 5 GB and 24,000 saves a day. A list of that many
files was measured by itself: it is 46 MB, and `done` took 21 s. A keeper's work on millions of blobs was not measured.

| at 5 TB, extrapolated | full move | with a keeper |
|---|---|---|
| `done` | 3 hours on these machines; $26 to $510 | about a minute; $0.10 to $0.17 |
| filling the vault, once | | 9 hours; $25 to $500 |
| losing a keeper, with one left | | 11 hours; $26 to $510, and then filling the vault again |

Filling the vault with 107 GB took 660 s. After one of
two keepers was lost, the other emptied it at 130 MB a second; that run was stopped after 19 GB. On virtual time, emptying has since become three times as fast.

On virtual time, `done` does not grow with age. With two keepers, 2,000 enrolled devices and a save a second, it took 28 to 30 s after 12,000 saves and 26 to 28 s after 100,000, and
35 s at the worst moment tried. **At 50 saves a second it took 80 to 98 s.** Among 40 real devices on an overloaded machine it rose from 21 to 29 s after 1,000 saves, to 27 to 42 s after 100,000.

| a month, at the prices above | cost |
|---|---|
| each keeper's 4.7 requests a second | $6 |
| routine moves in a quiet space | nothing |
| bundling, vaulting and moves at 24,000 saves a day, with two keepers and 2,000 enrolled devices | about 110 million gets and 1.4 million puts: $50, half of it estimated |

These are the times to open an older file that the device does not hold. They were measured on one busy machine, with answers up to 3 s stale.

| `cranny-lab trace ...` | median, p99 |
|---|---|
| `calm --seconds 120 --documents 2000 --megabytes 200 --reads 5`, with no keeper | 0.3, 0.7 s |
| the same with `--lenders 1` | 1.4, 3.2 s |
| `morning`, in which 217 devices wake within a minute, beside two revocations | 1.9, 8.9 s |
