# A device's processor time

The storm of 2,000 saturates 32 cores, at 1.1% of a core for each device. The aim was 0.6%. **It is missed.**
The profile is flat, and much of it is waiting for cold memory: a device works in short bursts between those of thirty others.

## How it was measured

The storm's trace of 2,000 was folded onto 303 running devices, of which 100 write, with the rest enrolled and absent. So each reads 50 saves a second beside a roster of 2,000.
Twelve processes of 25 devices ran different builds **in the same storm**, for 100 s, under `perf record -g`. All are `--release` builds with frame pointers, on a machine with twice as much work as cores.

A process that happens to hold a relay or a mover takes up to half as much again. So totals mean little, and the rows below compare single functions.

## What each change gains

These are from one run, with six processes of ecf28a29 and six of that commit with only these changes. A device took about 930 ms in all.
glibc has no frame pointers, so its time is in the first row alone.

| change | ms for a device: before; after |
|---|---|
| mimalloc for blocks of up to 1 kB, and the allocations that the other rows save | 178; 126 |
| Listing the devices hashed twice for each, to name its owner | 25; 9 |
| The standing walked the roster five times, and copied every store. The roster now keeps what it needs | 18; 4 |
| The folder built a whole status to learn a role or a sequence, and a status checked waiting manifests' signatures | 14; 1 |
| A key of small order is told by its 14 encodings, with no square root | 9; 0.3 |
| A scan read large values that were removed. The index has the key of a value that is alone in its block | 11; 3 |
| The backlog parsed whole manifests for their place | 15; 8 |
| Records are encoded into a slice | 22; 16 |
| Each carried or waiting manifest rewrote a row that names every writer. That grows with the square of the writers | 3; 1 |

That is 14% in all. The processes without a relay or a busy mover took 22.2 to 23.9 s, against 23.9 to 25.3 s.
A manifest that has waited is no longer verified twice. That was 1% of another run, and this one had few.

`crates/sim/tests/work.rs` now counts a change of standing too, and has a ceiling for each count.

## What failed

Each row is one run, with three or four processes on each side.

| tried | processor | memory of a process | verdict |
|---|---|---|---|
| mimalloc for all blocks under 512 kB (0414b457) | allocation from 18% to about 10% | from 324 to 525 MB | Too much memory. A device alone went from 22 MB to 72 or more. |
| the same with no huge pages | 8% more than that | 452 MB | The same. |
| mimalloc up to 8 kB | allocation from 14.5% to 12% | from 276 to 305 MB | Too little. |
| jemalloc, preloaded | allocation from 14.5% to 8% | from 276 to 326 MB | The totals did not fall, so the misses probably moved to the callers. It also fixes the page size when it is built. |
| `lto = "thin"` | accepting took 3% less | the same | Within the noise, and every build would pay. |
| one thread for each of the lab's processes, in place of two | a third less in the scheduler; 10% less in all, within the noise | the same | It changes only the lab, and one device's burst would hold up thirty leases. |

**No constant of the database helps that load.** Every call of one device was recorded and played again with nothing else. It took 165 ms for the 100 s, and takes 115 now.
The engine wrote 5 MB in about 220 commits, so a poll was one commit already.

| variant | ms |
|---|---:|
| as it is | 113, 116 |
| the journal not compressed; all compressed less | 119; 113 |
| blocks of 4 kB; of 16 kB | 122; 112 |
| pages of 8 kB | 112 |
| a cache of 2 MB | 111 |
| an overlay of 2 MB; of 4 MB | 141; 120 |
| pages with no HMAC, only to see what that costs | 95 |

Sealed files of its own, in place of SQLCipher, would save about 45 ms by estimate. That is 5% of a device in this load, for a new way to lose data, and was not built.

## The full size

```sh
cranny-lab trace storm --seed 208551 --devices 2000 --seconds 150 | cranny-lab replay - --dir /dev/shm --settle 120s --census
```

This is one run of 56482dc8 on a quiet machine of 32 cores, under `perf`. **It still saturates the machine,** so its 1.15% of a core for each device is about all that there was.
4.2 million sightings were late, and `done` took 63 to 188 s. Nothing was lost. After 120 s more, one device had saved 6 of its 7 manifests and showed no warning. That is not traced.
It used 90 GB, of which 48 were the devices' disks.

The devices took 80% of the busy time, and the stores 17%.

| share of the devices' time | |
|---|---:|
| polls, with what they accept | 50% |
| the database, wherever it is called: folds; other writes; gets; scans | 9; 8; 6; 5% |
| allocation, likewise; page faults | 14; 5% |
| reading closings | 11% |
| requests | 11% |
| signatures of news | 8% |

Blobs were fetched for 92 GB and put for 23, and round-ups were fetched for 13.

With 1,000 devices, three runs of each build in turn took 1.13, 1.13 and 1.21% of a core at ecf28a29, and 0.96, 0.94 and 0.98% at 310d518c. The latter has the first of these changes, and smaller boards too.

**Next:** record one device's database calls in this run, and play them alone. Folds take about 160 ms for each device here, several times what they take in the small storm, and nobody knows which tables cause them.
Then find why blobs are fetched four times for each put.

## Wrong guesses

- **The small storm hid the database's share,** which is 18% there and 28% at the full size. It has a fifth of the writers, and no device in it falls far behind. An earlier entry warns of the same mistake.
- The first run with mimalloc showed 37% less in all, and I believed it. That build served every size with huge pages, and the totals included chance.
- I expected a transaction for each poll to gain much. It was so already.

## Memory

It is no better: mimalloc adds about 1 MB to a device. A heap profile showed 9 MB live for each: the overlay 2.1, the chain 1.3, connections 1.1, cached blocks 1.0 and the roster 0.8.
Most of the storm's memory is its disks. A database is 16 MB, of which 7 hold each enrolment twice, as papers and as a proof.
