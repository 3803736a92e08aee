# Sorting the revocation

## The problem

The verdict on `done` read 120 methods in 40 files. Its folder also held the movers, the mending of restored stores and the trials of
credentials, and all of them call each other through `self`, so imports told a reader nothing.

## Showing that a move changes nothing

The simulator already hashed each run's requests and their times. `tests/same-runs` compares those hashes between two builds.
A commit that only moves code must change none.

## Steps

| after | engine's lines | methods of `Space` | calls that run the wrong way | same runs |
|---|---:|---:|---:|---|
| the start | 71,214 | 1,642 | 172 | |
| sorting the files | 71,281 | 1,643 | 153 | seeds 0..120 |
| the crate, and all other work of the same days | 73,577 | 1,718 | 153 | seeds 0..120, for the cut-off, the ledger and the drain |

The sort alone would have added wrong-way calls: what moved down to `places` still calls the look, and the look still calls the sweep,
which moved up to `restores`. The gain came from putting leased puts, their litter and `Next` below their callers, and `turns` below
the logs. The largest circle grew from 24 modules to 27, since three of its parts are now modules of their own.

## The crate

`crates/revocation` has 964 lines without tests. It made the engine no smaller: each step left an implementation of its trait behind.

The look was rewritten, and not only moved. It used to sweep as it went, and to take each sweep's word.

| after something has shown | outcome |
|---|---|
| sweep, and look at everything again until nothing shows | Not built. A thief that keeps putting any old name would hold `done` up for ever, and a store that keeps deleted objects would never let a move end. |
| sweep, and believe it | As before. The sweep is 150 lines that rescue, wait and delete, and all would have to be audited. |
| **sweep, and read back each copy that showed** | A second read of those names only. The sweep is out of the proof. |

A log that proves longer than was known is asked for again with its new entries, so that those are among the copies that are read back.

Not done: the verdict still lies in `crates/protocol`, suspicions of stores are not in the ledger, and no mechanism has been tried for deletion.
Nobody new has yet looked for planted faults with [the audit page](../docs/design/audit.md).

## The verdict and the evidence

The verdict, the conclusions from a device's records, the schedule of late looks, the order of a move's end and the three partial looks have since moved into the crate.

| | engine's lines | methods of `Space` | calls that run the wrong way | the crate's lines without tests |
|---|---:|---:|---:|---:|
| before | 77,515 | 1,809 | 151 | 1,043 |
| after, but for the end of a move | 77,391 | 1,808 | 151 | 2,087 |
| that too | | | | 2,180 |

One thing changed with the move: a look at a lost helper's pieces now reads back what it found. The runs were not compared by their hashes.

| mechanism | outcome |
|---|---|
| The check of a lost helper's pieces | It stays. A helper can put a name back after the look, and a test requires that its loss withdraws `done` until that is found. |
| Writing tracks | It stays. Waymarks go to the same readers, and sooner. But until a space is upgraded its admin may run 0.3.0, which reads only tracks. |
| The calm sweep and the shared sweep | Both stay: [each was switched off in turn](news-off-the-homes.md#the-ways-to-find-news). |

The first two were decided by reading, and not by taking them out. Suspicions of stores, witnesses and the lists of names are still in the engine.
