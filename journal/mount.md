# The mount

## The problem

In a trial as a reporter at a border, 7,776 files were still on the stolen disk in plain text after `done`. The space's database already
opens only with a key from the stores. So the mount keeps the keys of its cache and spool there, and a cut-off needs no new step.

## Choices

These were decided on paper. Only the chosen side was built.

| question | chosen | instead of | why |
|---|---|---|---|
| the kernel's page cache | on, with a new inode for each version from elsewhere | direct I/O | Direct I/O breaks shared mappings, so `fsx` and SQLite's WAL mode. Closing drops the pages of open files. |
| telling the kernel of news | `open` answers `ESTALE`, and the kernel looks the name up again | invalidation messages | A process that is killed inside one can hang for good. `stat` may be a second old. |
| what the cache holds | whole blobs, sealed in pieces of 16 KiB | chunks | Chunk sizes tell which files these are, and would need an index. A pin of scattered small files pays for their neighbours. |
| the spool's bytes | sealed 64 KiB blocks in one file, never changed in place | rows in SQLCipher; one log | Rows are rewritten at each fold, and a log needs compacting. |
| `close` | one tentative row, applied at the next start only if its blocks open | two syncs for each file | It survives a kill, and a power cut cannot damage what was synced before. |
| the first change of a file | copies all of it into the spool | keeping only changed blocks | `salvage` needs whole files, and compaction may free the rest. Appending to a video is slow. |
| what a change belongs to | its path | its inode | Saving by way of a backup copy then goes on with the same document. |
| `exposure` | a remark that the space was mounted | `Holds` for the whole space, as in format 2 | That hides which files were in plain text. |

## What went wrong

- **A half-saved tree showed.** Random changes ended otherwise than on a plain disk in one run of three. A removed folder's draft was dropped while its files'
  deletions were still on their way, so it came back for a moment. A file could also be saved before the folder of its name had gone, and showed as a conflict copy.
  Now a draft waits for those below or above it that would change what it shows (`is_blocked`), which costs a save for each level of a removed tree.
  With three threads, both lanes, kills and a comparison after each step, the old code failed within 3,300 changes and the new passed 20,000.
- **The design forgot Git's hooks and settings,** which a folder vets. Settings count as the user's own by their hash, since renaming a folder makes her their author.
- **A bare directory of mode 0500 should keep an ordinary user from mounting,** since `fusermount3` wants the right to write. The mode is now set after mounting. Only root has been tried.
- **Two cases passed with their feature broken.** An evicted pin was fetched again before the case went offline, and a file that is saved twice shows as one. Both now fail.
- **A blob was fetched twice** in 5 of 24 runs of a case, with eight at once on two cores. A run of reads that began again dropped the fetches beyond its short reach.
  Those within the longest reach now stay, and 48 such runs fetched each blob once. That a late read from the kernel restarts the run is inferred, not traced.
- **The benchmark's own folder followed everything,** and so fetched each write again while it was timed.

No case runs an office suite or a player. By hand, LibreOffice 7.4 exported one document three times, as three versions and with no litter. ffmpeg 5.1 gave the same frames
as from a folder: three seeks in a film of 29 blobs fetched 7, and playing all of it fetched each of the others once.

## Speed

One run of a development build on a busy 32-core machine, with `cranny-lab bench-mount --runs 1 --mebibytes 256`, before the two changes below and with
that folder still following. **It shows an order, and is no measurement.** Seconds; rclone is the better of its two settings, with a cache in plain text.

| work | Cranny | rclone | gocryptfs, local |
|---|---|---|---|
| write 2,000 small files; until saved | 1.1; 3.0 | 2.8; 3.0 | 0.8 |
| write 256 MiB; until saved | 0.5; 2.5 | 0.4; 2.8 | 1.6 |
| cold: 100 small files | 0.5 | 5.8 | |
| cold: 100 seeks | 2.7 | 0.9 | |
| cold: 256 MiB | 0.5 | 1.2 | |
| list, and `stat`, 2,000 files | 0.04, 0.07 | 1.8, 1.7 | 0.09, 0.09 |
| cached: 2,000 small files | 0.41 | 3.7 | 0.27 |
| cached: 10,000 seeks | 0.92 | 1.7 | 0.46 |
| cached: 256 MiB | 0.19 | 0.9 | 0.53 |

The same listing took 0.057 s among 2,000 documents and 0.059 s among 75,000. Filling a space through the mount ran at 1,400 files a second, and 750,000 were not reached.

- A first seek into a chunk checks all of it. The cache now remembers that across runs. By itself this gain is not measured.
- Reading 16 times a run's length ahead fetched 33 of a video's 36 blobs for three frames. It is now 4 times.
- Making a zstd context for each chunk took 4% of the samples in a profile of cached small files. Each thread now keeps one. The gain is below the noise.

### Cold seeks

This was the worst gap. A cold seek costs a round trip and a whole blob, since stores serve no ranges. rclone's streams fetch 64 MiB past each seek, and so soon have the whole file.

| option | 100 seeks in 256 MiB | cost |
|---|---|---|
| only the blob that is needed | 2.63 to 2.83 s | |
| some more blobs with each seek | not built | Every look at a video pays, and few of those blobs are then used. |
| the rest of the file, once an eighth of its blobs were waited for | 0.93 to 1.03 s | At most eight times the bytes that were needed. |

The last was chosen. Those are three runs of each in turn, on development builds and a busy machine. A wait counts only if it took under 250 ms, since blobs that are on
a slow link cannot be passed by the next read. A file over half the cache is left alone, so the benchmark's default of 1 GiB gains nothing with the default cache.

## Not built

The brake on mass overwriting; merging; removing freed blobs from the cache before their turn; interrupting a write that waits for its file to be copied.
Planning a save looks through every draft while programs wait, which is the next thing to make cheaper.

## Details that the design page leaves out

Listing and `stat` ask no store. The first read fetches the blob that holds that part: 1 MiB for a small file, with its neighbours, and 4 or 8 MiB for a large one.
Reading on fetches up to 96 MiB ahead. A program keeps the version that it opened, which no compaction frees meanwhile.

A write survives a kill of Cranny once the file is closed, and a power cut about a second later or when `fsync` returns. A save begins 0.7 s after the last change, 5 s if the file is
still open, and at the latest after 15 s. A reserve of 4 MiB records accepted writes if the disk fills. A closed mount's directory is read-only, so that no editor saves
plain text there, though that does not stop root. For a file that was changed only through a memory map and never wholly fetched, `salvage` writes `NAME.changed-pages`, with each changed page in its place.

A save conflicts with a version that its writer has not *seen*. A program has seen the version that it read or wrote. Any other program, and a shell, has seen the last one that was read or
written on this device. Reading by searches, checksums, backups and indexers counts for nothing, and Git's only for Git. They are known [by their names](../crates/mount/src/programs.rs).
The removal of an unseen version is saved only after 5 s, since some editors begin a save that way.
