# Writes that no stamp shows

**Problem.** On tmpfs a second write to a mapped page changes no time, and on FAT a program can put the only time back. `sync` said `SAFE` of both.
FAT had 64 MiB drawn at random in each pass: with a fifth drawn each time, one of 60 edits is still expected to be unseen after 18 passes.

| option | cost | bound |
|---|---|---|
| read everything in every pass | a whole drive for each `sync`, and every 10 minutes beside `run` | one pass |
| a cursor that takes at least one file | 10 GB a pass in a folder of 10 GB films | files at worst |
| a byte offset into all files | 64 MiB on average | none: a deletion shifts files past the offset |
| **a cursor that saves up for a large file** | 64 MiB on average | size / 64 MiB passes |

**Chosen.** The last, in `rereading.rs`, with `sync --verify` for the first. A pass that leaves something unread says `PARTLY CHECKED` and how much, since
a note under `SAFE` would leave the answer false. Its JSON `state` and exit code stay, with `unread_bytes` beside them: a drive that is never "in sync" would
fail every script for good.

- The cursor is stored once the folder is idle, not when it is drawn, or a kill would skip a turn. `status` does not move it, since it reads no large file.
- A file that is found changed loses the index's trust in its stamp. Otherwise an outage and a restart would forget the edit until its next turn. Doing that
  at the hash broke `edit-with-old-time-is-lost-on-exfat`, because only a trusted record can be a remnant. It is done once the step is a save.
- On tmpfs each 15 s look also reads the files that are open for writing, which a map keeps them. That is what delivers such a write within 30 s.
- The folder's tests run in `/dev/shm`. Reading everything there would have hidden any fault in stamps, so they declare it an ordinary disk.

## With no store

`travel --offline` and an offline `status` have no key to hash with. They went by stamps, so the first deleted such an edit and the second counted 0 unsaved.

| option | why not |
|---|---|
| keep the content key beside the folder | a key outside the encrypted database |
| a plain hash of each file in the tally | it lets whoever has the disk confirm a guess at a file that is gone, and each save and download must compute it. Not built. |
| **say that it is not known** | an offline journey from such a disk needs `--force --delete-unsynced` |

So the count is absent where it would have been 0, `travel` refuses before it removes anything, and the step that clears a leftover folder lists its files and asks.

**Left.** An overlay on tmpfs is not recognised.
