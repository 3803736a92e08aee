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
in `docs/security.md`, and an excuse no wider than that. [Holes](holes.md) has the causes.
