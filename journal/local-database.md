# The local database

## Problem

The database must be encrypted, and fast in two opposite regimes: 2,000 instances on one machine
that each commit about 300 random rows durably every 2.5 s, and one instance that loads 1.5 million
rows when a device joins a space of 750,000 documents. Keys are mostly random, and the engine looks
up a key before it writes it, so most reads find nothing.

## Options

| option | why not, or why |
|---|---|
| rows straight into a SQLCipher B-tree | Each random row decrypts and re-encrypts a 4 KiB page. Rejected on that arithmetic, and not built. |
| redb or fjall | Neither encrypts. Crash-safe encryption would have been ours to write. |
| an LSM tree of blocks inside SQLCipher | Less rewriting, and several hundred lines of merging of our own. Not built. |
| **a journal table, an overlay in memory, and a B-tree** | A commit is one append. The tree is written in key order, once for many commits. |

## Measurements

All on a shared 32-core machine whose load was between 4 and 80, so single figures vary by tens of
percent. The synthetic load is `cargo run --release -p cranny-device --example database_load -- DIR
bulk 1500000`, and `crowd 64` for the other regime.

| step | bulk load | crowd, 8 threads |
|---|---|---|
| journal and overlay | 18.9 s (14.2 s user), 125 MB | 1,996 commits a second |
| a stored Bloom filter over the tree's keys | 13.8 s (9.6 s user), 133 MB; reopens in 10 ms | 2,412 commits a second |

The storm needs 800 commits a second. Each instance held about 3 MB and two descriptors.

With the real engine, `cranny join --names-only` on 750,000 documents:

| step | time | peak memory |
|---|---|---|
| first run | 16.2 s | 804 MB |
| commit at most 1 MiB of manifests at once; overlay capped at 80 MB | 16.6 s | 435 MB |
| the same with `MALLOC_ARENA_MAX=1`, to find the rest | 15.9 s | 235 MB |
| `malloc_trim` after each large fold | 17.0 s | 261 MB |

## Wrong guesses

- The overlay looked like the whole memory cost. A heap profile showed about 300 MB live at a peak
  of 680 MB. The rest was glibc keeping a freed overlay for each thread that the task had run on.
- A restart that had nothing to do took 155 MB. The engine's scans fetched 1,024 rows at a time, and
  a row can be a whole manifest. Pages now grow only while their rows are small: 28 MB.

## Smaller choices

- The overlay may hold 24 of its largest batch, between 2 and 56 MB. So one rule serves both regimes,
  and a small write in the middle of a bulk load does not force a fold.
- Values over 800 bytes have their own table, because SQLite reads all of an overflowing row to
  compare its key.
- Exclusive locking drops the shared-memory file, which leaves two descriptors.

## An overlay that never shrank

In the storm an idle device took 75 MB. Its overlay still held its join, because it was folded only
after 20 s with no write, and a busy space has none. Now the allowance follows the largest batch of
the last 10 s. With `cranny-lab trace storm --devices 200 --stores 9 --documents 20000 --megabytes
100 --rate 50 --writers 150 --seconds 100`, the idle device went from 51.6 to 38.9 MB, of which 23 MB
is the program's file, and devices that share a process from 31.6 to 20.5 MB each.

## Sorted runs in place of the tree

All of the above is about the B-tree, which 6e464ec3 replaced. A fold rewrote a page for each scattered key, and the only
defence was to fold seldom. Beside a roster of 2,000 and 20,000 documents, a device therefore had a file of 18 MB and a
log of up to 11 MB, and its overlay could grow to 9 MB. Two thousand such devices do not fit one machine.

| option | verdict |
|---|---|
| keep the tree, and fold at 2 MB | Not built. By estimate it writes 500 kB/s, and more as the catalogue grows. |
| one stack of runs for all keys | Not built. Its largest merge holds the lock while the whole catalogue is rewritten. |
| **a stack for each shard of about 1 MB, inside SQLCipher** | Merges are short, a roster is written once, and a home has the same two files. |
| runs as sealed files of their own | Not built. It would about halve the writes, since SQLite writes each page to its log and then to its file. But a home would become many files that a backup must catch together. |
| journal the manifests, and derive the rows again after a crash | Not built. It saves at most the journal's share, about a sixth, and accepting a manifest would have to become repeatable. |

Each figure is one run of a development build on a busy machine.

| work | tree | runs |
|---|---|---|
| `cranny-lab catalogue`, 750,000 documents: disk | 321 MB | 106 MB |
| the same: join; its peak memory; memory in `run` | 15.8 s; 160 MB; 44 MB | 15.1 s; **193 MB; 54 MB** |
| the same: 1,000 changes from the logs | 0.5 s | **1.0 s** |
| `database_load DIR bulk 1500000`, whose values compress far better than real ones: processor; written | 13.2 s; 1,268 MB | 8.8 s; 257 MB |
| `database_load DIR follow 75`: written for each save; file | 5.5 kB; 24 MB | 2.8 kB; 15 MB |
| a device with names only that polls quickly among 50 saves a second, on a real disk | 246 kB/s | 149 kB/s |

**The aim of 50 kB/s is missed.** Once that device polled in the background, it wrote 123 kB/s over the same 400 s, and 219 kB/s over 150 s near their end.
Each poll is then large enough to pass the journal by, and makes smaller runs than a full overlay would.
No constant closes the gap:

| `database_load DIR follow N`, bytes for each save | 75 saves in a poll | 750 | peak memory |
|---|---|---|---|
| **as it is** | 2,785 | 3,065 | 15 MB |
| only batches of 2 MB pass the journal by | 2,785 | 2,734 | 17 MB |
| and an overlay of 4 MB | 2,362 | 2,474 | 18 MB |
| and merging at six times the size, or at half hidden | 2,291 | 2,324 | 19 MB |
| the second row with an overlay of 8 MB | 2,009 | 2,129 | 23 MB |
| the tree, without its fold after 10 s with no write | 5,479 | 1,315 | 42 MB |

Memory is scarcer than writes where 2,000 devices share a machine, so the smallest overlay stayed. The last row shows that a
tree with 20 MB of overlay writes less than the runs do, for as long as the catalogue is no larger than that.

I expected runs to save processor time too. They do not: the database was a fifth of a device's profile before, and is nearly a third
now that polling costs less. Reaching 50 kB/s would take both of the last two options, and fewer rows for each save.

Earlier releases' rows move into runs at the first open, 12 MB to a transaction. Those releases would then take the journal for
the whole database, so a view with their filter's name stops them.

The overlay has since grown to between 4 and 6 MB, and keeps manifests through a fold. [Processor time at the full rate](processor-time-at-the-full-rate.md) has the figures.
