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
Nobody new has yet looked for planted faults with [the audit page](../docs/protocol/audit.md).
