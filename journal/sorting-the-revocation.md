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

The sort alone would have added wrong-way calls: what moved down to `places` still calls the look, and the look still calls the sweep,
which moved up to `restores`. The gain came from putting leased puts, their litter and `Next` below their callers, and `turns` below
the logs. The largest circle grew from 24 modules to 27, since three of its parts are now modules of their own.
