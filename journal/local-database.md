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
