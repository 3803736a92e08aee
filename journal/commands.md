# Slow commands in a large folder

With 750,000 files, `share` took 4 s for one file, and `travel` took 46 s and over 400 MB. The figures
here are single runs of `crates/lab/scripts/commands` on a busy 32-core machine, with both builds
running side by side. [The figures](figures-of-format-1.md#commands) have the table.

## Looking at one path

`share` and `restore` surveyed the whole folder so that unsaved edits would count.

| 750,000 files | whole folder (1c8f78f) | named path (bf261cc) |
|---|---|---|
| `share` | 4.31 s | 0.13 s |
| `share` beside `run` | 1.71 s | 0.02 s |
| `restore --version` | 2.85 s | 2.75 s |

`restore` gains only beside `run`. It writes to the folder, and a process's first round of writing
needs a full survey to learn what the folder holds. A partial one would be a second mode for the
scheduler, and was not built. A narrow look first checks the ignore rules: with stale ones it would
upload what a new rule keeps back.

## Travel

| 250,000 files, two runs each | time | processor |
|---|---|---|
| read a batch, then download it (1c8f78f) | 16.1 s, 16.9 s | 33 s, 32 s |
| three such batches at once (bf261cc) | 15.8 s, 17.2 s | 38 s, 38 s |
| records read by the page, and each page read and downloaded at once | 12.0 s, 13.5 s | 32 s, 30 s |

The guess that the disk and the stores were waiting for each other was wrong: overlapping batches only
queued at the database, where each file cost a lookup. What remains is spread over surveys, reading,
and a checked rename and an unlink for each file, which is what saves a write made during the removal.

Evicting 50,000 files at a time took the peak from 412 MB to 302 MB at 750,000.

## Left alone

`exposure` and the history of a deleted file read the whole catalogue, in 0.7 to 1 s. An index of past
paths would cost every device a row for each version, to speed up commands that are run once in a while.
