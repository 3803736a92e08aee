# Getting 100,000 seeds to pass

## The problem

The first sweep of 100,000 seeds had 47 failures. They were not a few causes: most were seen once.
Any change to the engine's usual requests gives each seed another run, so a failing seed often passes
on the next commit without having been fixed, and others fail in its place.

## What was tried

| way | result |
|---|---|
| Sweep plain seeds on one shared machine | 1 failure in about 10,000 seeds and 54 core-minutes: too few to work from. |
| Make the simulator faster | The profile is flat. Curve arithmetic is about a third, and mimalloc gained nothing (13.0 s against 12.0 s). |
| Force a few kinds of step into every seed: vandals, clones, recoveries, changes of stores | Two partial sweeps gave about 40 failures, several times the plain rate. Most of the holes came from here. |
| Replay a seed to a chosen second, then reshuffle its latencies | Shows whether a fix removes a cause or one timing of it. One seed passed 5 of 60 reshuffles before its fix, and all after. |
| Stop changing the usual requests, and fix only uncommon paths | The sweep converged in two more rounds. |

Forcing, reshuffling and naming each request were a throwaway patch, because naming hooks the key
derivation. A seed counted as fixed when its cause was known, a scripted test failed without the fix,
and it passed on its own commit with the fix applied. About half of the first 47 were fixed before that
rule and never replayed, and a few later ones were redrawn by their own fix.

## The sweeps of seeds 0 to 100,000

| commit | failed | what had changed |
|---|---:|---|
| cd688db | 47 | |
| 549c594 | 8 | Those fixed, and six excuses narrowed. |
| 1c8f78f | 38 | Two stricter checks: the thief reads until `done`, and every member must say `done`. 24 had one symptom. |
| 6502639 | 8 | Most of those fixed. Work on speed redrew the runs. |
| 1592c02 | 3 | No redraw. These were three of the eight, not yet fixed. |
| 62b2026 | 0 | No redraw. |

## Wrong guesses

- That the failures would run out. Both sweeps of newly drawn runs under an unchanged standard gave 8,
  though dozens of holes were closed between them. The clean sweep shows that these runs pass, and
  not that others would.
- That the check of `done` was strict. Its thief looked only at the request and at `done`, when the
  logs that name leftovers are already deleted.
- That a seed which passes on a later commit is fixed. All eight of 549c594 passed twenty commits later,
  and most still had their cause.

## Why some are limits

A failure became a limit where we found no protocol on these stores that avoids it. Most need a
thief who erases the only record of something, or two running copies of an admin. Each has a sentence
in `docs/design/security.md`, and an excuse no wider than that. [Holes](holes.md) has the causes.

## What the sweep at 62b2026 covered

Its 100,000 seeds took 13 core-hours in a release build, on AMD EPYC machines. They covered 3,651 hours
of virtual time, 1.32 billion requests, 1,566,382 saved writes and 230,816 revocations through to `done`.
The excuses were far wider than they are [now](excuses.md). The runs took these uncommon paths:

| path | seeds | times |
|---|---:|---:|
| a pickup was moved | 59,620 | 191,993 |
| caught up from an archive page | 54,079 | 295,254 |
| a rotation had missed a device | 41,872 | 135,528 |
| a grant had no commit | 33,773 | 667,989 |
| an earlier state was saved again | 28,036 | 58,470 |
| a wiped store was refilled | 22,216 | 79,469 |
| a put outlasted its epoch lease | 20,650 | 68,953 |
| a rotation was resumed | 19,382 | 63,814 |
| a blob was not where it was expected | 15,376 | 71,271 |
| tampering reported | 11,924 | 4,450,985 |
| a device left for a journey | 11,307 | 17,407 |
| a restored store was swept | 10,365 | 67,266 |
| an unsaved manifest was carried into a new epoch | 9,787 | 13,857 |
| concurrent epochs were merged | 7,827 | 12,631 |
| a restored disk read its own later manifests | 7,720 | 57,507 |
| a helper's pieces were taken over | 7,147 | 41,886 |
| an erased manifest was put again | 6,061 | 12,780 |
| a store was restored during a move | 5,931 | 14,350 |
| a device was let back in | 5,641 | 6,946 |
| a deleted pickup share came back | 3,895 | 7,656 |
| a manifest was forwarded | 3,645 | 13,412 |
| a device was moving its pickup while it was cut off | 3,463 | 5,126 |
| a put outlasted its ring | 3,262 | 3,400 |
| the archive was checked after concurrent closings | 2,888 | 9,904 |
| two manifests had one sequence number | 2,465 | 20,535 |
| a device told others of an epoch that they lacked | 2,385 | 10,953 |
| a deleted object was served again | 2,280 | 14,722 |
| a chain forked | 2,178 | 7,442 |
| a device became a relay | 1,392 | 14,943 |
| the archive was rewritten | 1,381 | 1,679 |
| a link ended while it was being renewed | 1,353 | 1,513 |
| limit: a vandal outlasted every admin | 1,168 | 1,168 |
| an overtaken rotation was abandoned | 1,154 | 1,316 |
| an ended link came back | 547 | 1,184 |
| a damaged archive was replaced | 543 | 783 |
| refused a manifest beyond its author's role | 512 | 1,568 |
| a sweep found an upload that was never moved | 473 | 2,191 |
| a device was told of an epoch that it lacked | 437 | 622 |
| an admin introduced itself to a missed device | 309 | 656 |
| the stores had lost the end of a log | 229 | 289 |
| refused a manifest in a revoked admin's epoch | 162 | 408 |
| a device that was away found its clone's entries | 160 | 172 |
| a cut-off asked every store about a gap | 92 | 150 |
| an upload was known only to a concurrent closing | 31 | 35 |
| a version with no chunks was undone | 9 | 24 |
| a destroyed archive was given up | 4 | 7 |
| a writer came back to an epoch that it had left | 4 | 4 |
| lost history was asked for | 2 | 3 |
| limit: no admin had read a destroyed archive | 1 | 2 |
| a slow link took the long epoch lease | 1 | 6 |
