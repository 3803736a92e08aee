# Making bulk transfer fast

The first end-to-end run of `cranny-lab bench` was slower than restic both up and down. Hashing,
encryption and chunking were never the limit. Profiles and the timeline in a store's log found these.

| finding | evidence | change |
|---|---|---|
| Large uploads and an insertion all took 4.36 to 4.44 s | the same figure in every run, whatever the work | `sync` counted its own manifest as work owed, and slept out a 4 s timer |
| A download of 2 GiB used 41 s of system time | 74% of samples spinning on one inode's lock | one writer a file, four files at once, and writing to disk starts at once: 2.4 s of system time |
| A download of 20,000 files used 7.4 s of system time | 39% of samples spinning on the staging directory's lock | 16 staging directories and fewer threads: 1.5 s |
| Seven round trips before the first put | the store's log | a device no longer reads its own log twice, or the admins' logs apart from the rest: three |
| Five round trips to read ten manifests | the store's log | a device that has just started in a small space reads further ahead: two |

## Memory

Each transfer first had its own window of 96 MiB, and the folder runs several at once. One budget for
the whole space brought the live bytes to about 200 MB, but not the peak, since blobs are allocated on
one thread and freed on another. Peaks for one upload of 1 GiB:

| allocator | peak | system time |
|---|---|---|
| glibc | 689 MB | 1.7 s |
| jemalloc | 875 MB | 1.8 s |
| mimalloc | 546 MB | 3.8 s |
| glibc with two arenas | 392 MB | 0.9 s |
| glibc, mapping every block of 512 KiB or more | 215 MB | 3.5 s |

The guess that a modern allocator would fix it was wrong. The program now maps large blocks itself
and asks for huge pages, which takes away most of the page faults. In three alternating runs of the
benchmark that took the peak of a 2 GiB move from 557–631 MB to 229–254 MB, and a 2 GiB download from
3.4–5.3 s to 2.4–2.9 s.

A shared budget would let a large upload on a slow link hold up a small save for minutes. So each
transfer has one place of its own beside the budget.

## What is left

The window is what a limit of 300 MB allows: 100 MiB up and 160 MiB down, where the raw ceiling keeps 256 MiB in flight.
For small files the time is in work on each file that runs under one lock: applying a manifest to the
catalogue, and folding the database's journal on exit. Neither was made parallel.

Large downloads are slower than both peers, and the cause is not known. Three guesses were wrong:

| guess | test | 2 GiB down at 40 ms, against 2.75 s |
|---|---|---|
| the window holds them back | 112, 160 and 208 MiB; no delay at all | 2.55 to 3.20 s at 208 MiB |
| one slow blob holds up those behind it | blobs unpacked in the order of arrival | with the next, 2.56 to 2.67 s |
| the page cache is the limit | blocks allocated first, and written with `O_DIRECT` | the same runs |

The last looked likely: a bare test wrote 2 GiB directly in 0.64 to 0.88 s, and through the cache in
0.6 to 4.3 s. On a busy machine a download kept about 1.5 cores working with its window full.

## The database was the serial part

With 100,000 tiny files, database writes were three quarters of the time that an upload spent under
its lock. The rows of new files have neighbouring keys, so a large batch whose keys lie together now
goes straight to the tree, past the journal and the overlay. On a busy machine, with 500,000 tiny
files, that took the peak of an upload from 273 to 199 MB, and reading their names from 7.4 to 4.0 s of
user time and from 230 to 121 MB.

mimalloc for small blocks saved 30% of an upload's user time and raised its peak from 273 to 377 MB,
so it was not taken.

## Measured and not merged

The branch `bulk-try` has the two download changes above, and four more: spare large blocks in the
allocator, reading the logs while looking for grants, walking the folder meanwhile, and composing a
manifest while the one before is on its way. They stay there because the simulator's long sweep was
still finding faults, and two of them change the order of the engine's requests. At 40 ms, three runs
each, with the database change:

| work | before | the branch |
|---|---|---|
| 20,000 small files, up | 1.88 s | 1.65 to 1.80 s |
| nothing changed | 0.45 s | 0.30 to 0.34 s, which would meet the target |
| one file on demand | 0.70 s | 0.54 to 0.58 s |
| 2 GiB up | 2.64 s | 2.56 to 3.09 s |
| the move of 2 GiB | 2.10 s | 1.80 to 2.05 s |

A renamed file is still read again. A rename changes the inode's change time, which is the only sign
of a write that restored the size and the modification time.
