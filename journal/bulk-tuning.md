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

Large downloads are slower than both peers. The guess was that the window held them back, and it was
widened from 112 to 160 MiB. The guess was wrong: they are as slow with no delay at all. A trace on a
busy machine had most of the time in `pwrite` and `sync_file_range`. The next things to try are
allocating the file first, and writing it in aligned blocks.
