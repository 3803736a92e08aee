# Keeping a directory in step

Figures are from release builds on a 32-core virtual machine that was shared and busy (load 30 to
130), with one stand-in store on loopback and S = 0. Each is the wall time and peak resident size of
one `cranny sync`. The 20,000-file sets are random files of 0.1 to 8 kB on ext4; the 500,000-file
sets are 0.1 to 0.4 kB on tmpfs.

## Conflicts have one home

The usual planner compares the local change with the remote one and resolves conflicts on the disk.
Here the space already turns concurrent versions into conflict copies, so a second set of rules could
only disagree with it. The folder therefore saves every local change against the version that the
user started from, and then mirrors what the space shows. The planner is left with one safety rule,
which a property test checks: a local file is replaced or removed only if the space has held its bytes.

Writing at a path whose document was never fetched could have replaced it, with history as the net.
It keeps both instead, because the writer never saw what would be lost.

## Replacing a file without losing a write

Checking a file and then renaming over it leaves a gap. Cranny exchanges the two files, checks the
one that came out, and swaps back if it was written to or is open for writing: see
[files-in-use.md](files-in-use.md).

**Wrong guess:** that the index could be written without flushing after a download, since equal
bytes would be adopted again. A test that cuts the power at each step showed deleted and moved files
coming back, because the files had outlived their records. Both the note before the renames and the
record after them are now flushed.

## Who merges

If every device merged, one conflict in a 2,000-device space would cost 2,000 manifests. Only the
authors merge. They get the same bytes, so their versions are twins. Two things were not foreseen:

- One author may edit on top of their merge before seeing the other's. The nearest common ancestors
  are then the two conflicting versions. Versions with the same parents and result now count as one.
- A user who had seen a conflict and edited the winner could make it mergeable, and the other side's
  lines then appeared unasked. Once a conflict copy is on an author's disk, it is theirs to settle.

Three authors who each edited their own line twice a second ended with about 90 conflict copies. There
were four causes, and with all four mended the same run ends with none:

- Crossed merges have several newest common ancestors, and any one of them as the base makes a line
  look changed on both sides. The base is now their merge, made recursively and kept for the next.
  Replaying each missing edit as a patch needs no recursion, but would drop what a user changed while
  settling a conflict by hand.
- An author whose version a colleague had merged no longer counted as one, and showed the next conflict
  at once. Whoever is still at work on the document, or is missing from a side, now merges too.
- A merge under way counted as one that had failed.
- A version can arrive before its parent, and then what that supersedes looks live.

Merging by lines gave TOML and JSON with doubled keys, and broken SVG. A parser for each format would
catch only broken syntax, in the formats that it knows. Only prose is merged now.

## Whose document a path holds

After `mv current published; mv next current` no path looks empty, so the second file was saved as an
edit of the first, and a link to that opened it. Surveys now report where recorded inodes have gone,
and the moves that share a path go in one manifest. An editor that keeps the old file as `NAME.bak`
makes the same pattern, and is told apart by that name alone. A file moved over another still continues
it, because editors save that way too, except where a link would then show it.

A folder has no identity in the format, so carrying `evict` and `--only` through a rename rests on
inference: the files turned up under the same names in a folder that held nothing before. It is made
when a file would be fetched or removed, not when the news comes, since a command that only looks also
consumes news.

## Faults that random work found

Three running devices change eight colliding names, with outages and power cuts. The test found:

- A new file was assumed to show as saved. If the space had unfetched files below that path, it
  became a conflict copy and the folder never looked.
- News names only a conflict's original path, so a copy deleted while it was being fetched stayed.
- A just-deleted file came back for a moment as a conflict copy.

The replay of 20 real devices found a fourth: news of a file being fetched was left to a survey, which
cannot see it. The test's own ledger was also wrong twice, about two renames of one file and about a
device that shows both ends of a move. Seeds 0 to 599 now pass.

Six runs of three real daemons, with the real watcher, `kill -9` and 2,310 concurrent appends to shared
files, converged and lost no append.

## Speed and memory

A survey reduces the index to a few words per path and streams the disk and the catalogue against
it. Holding three trees in memory would have been simpler, and was not built.

| change | before | after |
|---|---|---|
| 20,000 files down: link and unlink instead of rename (medians of 4 alternating runs) | 1.78 s | 1.35 s |
| 500,000 files up, peak memory | 477 MB | 245 MB |
| 500,000 files down, peak memory | 766 MB | 260 MB |
| the same space with names only, first sync, peak memory | 503 MB | 236 MB |

Renames between directories take one lock for the whole disk: they were 30% of the profile, half of
it spinning. The memory was mostly not the folder's. With `MALLOC_ARENA_MAX=2`, on a slightly later build,
up fell to 261 MB and down to 497 MB, so freed blocks were stranded in per-thread pools. Most of the
rest was catching up in one large database write. Two pools cost about 0.3 s of CPU on 20,000 files, so
the program uses four.

| on the final code | 20,000 files (3 runs) | 500,000 files (1 run) |
|---|---|---|
| up | 1.37 to 1.73 s | 24.8 s |
| down | 1.65 to 2.79 s | 22.2 s |
| nothing changed | median 0.17 s, worst 0.70 s | 1.7 to 1.9 s |
| renaming a folder of 10,000 files, up; down | 2.3 s; 1.7 s | 5.5 s; 3.8 s |
| `status` with no daemon, which surveys | 0.15 s | 2.1 s |
| names only: `sync`; `status`; `get` | 0.03 s; 0.03 s; 0.08 s | 0.03 s; 0.03 s; 0.04 s |
| `history`; of a deleted file | 0.05 s; 0.05 s | 0.03 s; 0.63 s |
| `restore` of a deleted file; `exposure` | 0.32 s; 0.07 s | 2.9 s; 0.47 s |

At that load, up and down miss their targets of 1.2 s and 1.5 s. The comparison with other tools is in
[the figures](figures-of-format-1.md). From a write on one device to the file on another, through the real watcher,
took a median of 0.34 s and at worst 0.56 s over 40 saves, with no added latency.

## What a lost device held

The exposure report needs to know what a device followed, which only that device knew. It now states
so in a `Holds` fact. A manifest for each `get` would make reading as costly as writing, so the fact
rides on the next manifest, and the report says that it may be behind. Statements accumulate, so a
thief cannot shrink the report. The price is that members can see what a colleague's device fetched.

## Details that the guide leaves out

- Contents, names, modification times, permissions and empty folders sync. Owners, access lists, extended attributes and special files do not. Hard links become separate files.
- Merging takes UTF-8 text in `.txt`, `.md`, `.rst`, `.adoc`, `.org`, `.fountain` and `README` files. Two different renames give the file under both names.
- A joiner's file that differs from the space's becomes a conflict copy. A name that the disk does not allow stays in the space only.
- `.gitignore` is not obeyed. A `!` rule makes a file sync that is ignored by default. Files that a seemingly mistyped rule nearly matches are kept back.
  A `.crannyignore` that comes back from a backup could publish private files, so it counts only once it is saved again.
- `deletions --undo` keeps an old file that is no longer in the history in `.cranny-undone`.
- tmpfs and some network drives hide edits as FAT does. A new folder on exFAT through FUSE is refused; the kernel's driver works.

## Details that the design page leaves out

- Beside the watcher, `cranny run` looks at the whole folder every 15 s to 10 minutes. Files go on syncing meanwhile, unless the watcher is known to have missed something.
- With no `run`, `get`, `evict` and `restore` of one unchanged file look at nothing else, in a folder of 10,000 files or more.
- A file must stay away for 0.7 s to count as deleted or moved, since editors save by moving the old file aside.
- The inode's change time shows an edit that keeps a file's size and time. On a disk that has none, each full pass reads the next 64 MiB, and reports the rest as `unread_bytes`.
- Cranny cannot see who has another account's file open. So it keeps such a file in `.cranny` until the next boot when it replaces it, and brings it back as `rescued.local-1` if it is written to.
- Names that are not UTF-8 arrive byte for byte. Listings show each stray byte as one of U+10FF80 to U+10FFFF, so a name that really has one of those is skipped.

To know copies that are older than the history, each device's encrypted database keeps every superseded version's size, its time, and short hashes of its path and content.

A rule file is UTF-8, or UTF-16 with a byte order mark, and anything else stops the space. Unlike in Git, no `!` takes back what another rule file ignores.

A deleted rule file counts until nothing has left its folder for 11 s, since `rm -r` may be at work. A new folder's files wait until it has been quiet for 1 s,
or for 15 s at most, since `cp -r` may bring its rules last. A conflict copy is ignored with its original, and a file in transit with the name that it will have:
`NAME.part`, `.filepart`, `.partial`, `.download`, `.opdownload`, `.!qB`, `.tmp`, `.temp`, and rsync's `.NAME.XXXXXX`.
