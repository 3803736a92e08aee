# Drawn runs in which a device sleeps

## The problem

Testers of the real program found some thirty ways to delete a last copy, or to put a blob where `done` does not look. Thousands of drawn seeds had found none. Most need a device that decides, sleeps
while others do much, and then acts. Most also need a large space, and drawn runs were too small to get there:

| path | of 150 ordinary seeds | of 150 with `--naps` |
|---|---:|---:|
| a move was shared | 0 | 102 |
| a blob was copied ahead | 0 | 145 |
| an upload was resumed | 0 | 24 |
| small blobs were bundled | 17 | 135 |
| the archive was rewritten | 7 | 75 |

## The design

`--naps` is a scenario of its own, so other seeds draw what they drew before. A run costs about 0.75 s of one core in a debug build.

- **Thresholds.** `Env` has two more beside `loose_max`. With `bulk_bytes` at 2,000 and `shared_blobs_min` at 4, a few dozen files do what took hundreds, or 16 MiB. Only a resumed upload needs
  its real 4 MiB, since it must have two blobs.
- **The nap.** Each of two rounds starts an operation, and puts a device to sleep just before or after one request. The others then finish up to three operations. A last revocation judges what is left.
- **Last copies.** Whenever a name leaves its last store, each saved and unchanged file that needs its blob must still have one: under another epoch's name, in a bundle, or in some device's escrow. The check reads
  the signed records with every key, and asks no engine. It counts any piece as a copy, and does not judge earlier versions. It runs only with naps.

## What failed

| how the request was drawn | outcome |
|---|---|
| The n-th of a kind, and some more of any | Many naps fell on a look for news, or on a device with no part in the operation. No seed of 40 found the demoted bundler. |
| A step in the order of kinds that an operation goes through, and mostly no more | Chosen. One draw in five still goes up to 100 requests further, so any request can be hit. |

The bundler also had to wake before the other admin had bundled the same files. So a change of role now counts as over at its closing, and not 15 s later.

## What the seeds find

Each row leaves out one `Safeguard`. A test names the two operations, and searches up to 400 seeds for one that fails only without it. The last column leaves those to the seed too.

| bug | left out | sleeps during, across | seeds that find it | of 200 with nothing named |
|---|---|---|---:|---:|
| [all stores go back during a move](bugs/all-stores-go-back-during-a-move.md) | `Escrow` | revocation, restore | 4 of 40 | 4 |
| [a demoted bundler](bugs/demoted-bundler-deletes-everyones-small-files.md) | `BundleJudged` | bundling, demotion | 4 of 40 | 0 |
| [a rewritten archive](bugs/rewritten-archive-makes-a-new-save-garbage.md) | `LogsAfterArchive` | compaction, rewriting | 3 of 80 | 0 |
| [a resumed upload ends empty](bugs/resumed-upload-ends-empty-and-outlasts-done.md) | `TakenUp` | upload, revocation | 12 of 20 | 32 |
| [a store gets bundled files back](bugs/done-rests-on-samples.md) | `MembersAgain` | save, undelete | 17 of 20 | 11 |
| [a woken mover puts bundled files](bugs/blobs-are-put-past-every-move.md) | `Permit` | revocation, bundling and revocation | 7 of 20 | 12, with the next |
| [a woken repair does](bugs/blobs-are-put-past-every-move.md) | `Permit` | repair, bundling | 7 of 40 | |

The fourth and fifth need no nap. `MembersAgain` drops the old sample of two members too. Leaving out `Permit` also leaves out `MembersAgain`, which would make up for it. The operations
were written with these bugs in mind, so the table shows reach, and not what the runs would have found unprompted.

[The copy made ahead](bugs/copy-made-ahead-is-deleted-by-the-next-move.md) was not found: none of 120 seeds that sleep in one revocation across another fails without `OtherCopy`. The sleeper must
still be copying when it learns of the next job, which probably takes a slow link. No test uses that safeguard yet.

## With every safeguard

Of seeds 0 to 1,049, four failed, all after every store has gone back to a backup. Three are [a restore just after a change of keys](bugs/restore-after-a-change-of-keys-strands-a-device.md), and one
is [a restore during a bundling](bugs/restore-during-a-bundling-leaves-a-log-entry-under-done.md). Both are fixed. The test of the first 32 seeds draws no such restore, and `cranny-lab` does.
