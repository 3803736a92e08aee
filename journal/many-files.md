# What each file costs

`tests/benchmarks/many_files.py` times every step in a space of small files, most of them five folders deep. [Performance](../docs/reference/performance.md#many-files) has its figures.
The trials here are `--release` builds on ext4 in memory, on a machine with more work than cores. So they count calls and processor time.

## Finding a path

Every touch of a file opened, checked and closed each folder above it: 15 calls, three or more times for each file.

| design | why or why not |
|---|---|
| keep the parent open within a batch | It saves the most. But a folder that is moved out meanwhile takes the writes along, unless each use checks its path again, and that is the very cost. Not built. |
| **`openat2`, refusing links and mounts** | One call, made anew at each use. Any error but a missing name falls back to the old way, which also says what is in the way. |

Subvolumes are no mounts, so on Btrfs the result's device is checked, and a missing name falls back too. Disks that fold case or that a program serves keep the old way.
`tests/escapes.rs` holds any later cache of directories to the same answers.

| calls for each of 30,000 files, by `many_files.py calls` | 70ce5948 | after | target |
|---|---|---|---|
| upload | 80 | 23 | 20 |
| download | 59 | 26 | 20 |
| a folder's rename, at both ends | 211 | 73 | 20 |
| `travel` | 123 | 44 | 20 |

What is left is mostly guards. `travel` asks three times whether a program has the file open, at five calls each, and reads it twice.
A download makes six calls to give the file its directory's group and access list. Those could be asked once for each directory, but would then be stale.

## Ignore rules

Each rule was tried twice on every path, and any name with a capital was normalised first. Now one Aho-Corasick search finds the rules whose longest plain text the path has, and only those are tried.
One index by name and another by suffix would miss rules such as `name-*.log` or `/top/**`. A verdict for each folder is not kept: it would have to be shared between threads.

## Lost files

The guess was that each round lists them, through `status`. That had been mended. The cost lay in the upkeep of every ten seconds, which listed them five times, and in each report of progress.
The folder now remembers that none of them is on its disk, until the losses change or it records a lost version. With 30,000 lost files, four notes took 0.63 s of user time, and now take 0.06 s.
Two causes showed only once the others were gone: a listing behind `is_needed_by_revocation`, and the duty that replenishes, which each save woke to read the whole catalogue. With those left they took 0.28 s.
That duty now rests 10 s for each 1,000 lost versions, for up to ten minutes, unless anything else is due.

## Waits

| what | before | after | how |
|---|---|---|---|
| requests of `card new`, with 8 and 32 stores | 445; 5,552 | 140; 382 | One caller's trials are shared, by neighbour and credential. Sharing them between callers would let an older answer stand for a later question. |
| `travel` of four small spaces, S = 5 s | 150 s | 43 s | Eight spaces go side by side. All are shut before any destroys its keys, since one that leaves reads the others. One space alone took 36 s, nearly all of it waits for S. |
| a colleague's second edit, unattended | up to 18.5 s | 1.0 s | News of a file that the folder keeps counts as use, in a space of up to 16. An idle space costs what it did. A busy one costs what [attentive readers](attention.md#quiet-spaces) do. |
| `sync` on MinIO | 5 s, in silence | 5 s, and says why | `create` also says how to declare a bound of 0, after which it takes 0.1 s. |

MinIO is not taken for consistent unasked. Its name in an answer does not rule out a cache or a replica, and a wrong bound gives a false `done`.

## What is next

- **Downloads** spend 72% of their time in the kernel. `cp -a` of the same 100,000 files takes 6.4 processor seconds. About 8% is threads spinning on the lock that every rename between directories takes.
- **An idle `sync`** is flat: 40% kernel, and no function of ours above 4%. `find` takes 3.4 µs for each file.
- **`travel`** uses two cores on average. It moves each file to the staging directory, checks it and deletes it, in slices that each end with idle workers.
- **At a million files** the first upload and download take as much processor time as at eeab0ac9, by runs on different days and disks. `restore` of one file still costs a whole survey. Large downloads were not worked on.
