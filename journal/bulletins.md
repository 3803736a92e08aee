# Bulletins: halving the wait in a large space

## The problem

A write took 7 s to show in the storm, and the floor through a relay is about 1 s. Three unaligned timers cost 4 s of
that, and each stale answer cost a whole period more. On a 350 ms link with S = 7 s the relays were too slow for the
promise, so every device swept every log, at 54 requests a second, and files were still late.

Shorter timers alone do not fit. A reader has about four requests a second, and its leases take two of them.

| option | why it was taken or not |
|---|---|
| Poll both boards twice as often, each holding the last few seconds | Estimated at 1.5 s to the reader, with every entry arriving four times. Not built. |
| All poll on a shared clock | It had gained 1.1 s in a trial, but a wrong clock or a late store defeats it. |
| **Follow one lane's numbered slots, and ask just after each put** | A miss moves no bytes, so a stale answer can be retried at once. The other lane is only a check. |

Boards kept their format, so a program of format 1 can share a lane. They now hold only the lengths of the logs, and
the promise rests on them alone. A bulletin that is lost costs time.

## What each part gains

Each row turns one part off. The figures are one seed of a temporary harness on virtual time: 100 devices, 25 of them
saving 9 times a second, log-normal latency of 40 ms (300 ms at p99), stores stale half the time for S = 3 s, and no revocation.

| | save to seen: median, p99 | requests a second: a reader; a relay |
|---|---|---|
| everything | 2.2, 5.6 s | 3.5; 114 |
| The relay does not read recent writers before each bulletin | 5.5, 9.1 s | 3.5; 63 |
| One try for each bulletin | 5.0, 8.8 s | 4.6; 110 |
| A bulletin every 3 s | 4.0, 8.8 s | 2.6; 89 |
| Readers ask at a random phase | 3.1, 6.6 s | 3.4; 111 |
| Busy logs are asked for on one store | 3.1, 6.5 s | 3.5; 91 |
| A relay ignores the other lane's board | 2.3, 5.8 s | 3.5; 105 |

A busy log is read in order, so with one store a scan gets about one entry further, and entries wait until they are S old.
The last row gains nothing when all writers are busy. It is there for a rare writer that only one relay has found, whose
log every reader of the other lane would otherwise fetch. That case was not measured.

Renewing a poll's read lease later, so that two polls share one, gained nothing that I could separate.

## Long links

The first version was late on the 350 ms link too, and made 31 requests a second. A reader had time for two tries, so it
missed one bulletin in four. It then read the logs, which held up its next poll, until its news was old enough for a sweep.

| same harness: 60 devices, 350 to 4,000 ms, S = 7 s, five revocations | longest wait from the acknowledgement | requests a second |
|---|---|---|
| first version | 44.6 s | 28 |
| A 3 s period, and no sweep while the relay keeps up | 40.2 s | 24 |
| Ask all stores at once, ask again for a skipped bulletin, and wait longer for the other lane's list | 20.5 s | 13 |
| A later build, with and without asking all stores at once | 29.4 s; 34.1 s | 13; 21 |

## Wrong guesses

- **A lane that had not been asked about lately counted as vacant.** With the other board read only every 4 s, the storm
  had six relays at a time. A lane is now vacant only if it was asked after its time ran out.
- **A sweep as soon as the proof of coverage is old.** On a slow link the reader's own sweep is no quicker than the relay's.
- **That proof alone.** `cranny-lab envelope` then showed 31 s for a device that woke and waited on its own claim, and 34 s
  on a 500 ms link when the relays died. Both now sweep at 18 s.
- **Reading recent writers under overload.** It took more than the whole capacity, and recovery took 83 s. It now stops
  while requests take a second.

## What is left

The p99 of the storm is made of saves that wait for new keys, and quicker news makes more writers hear of a revocation
in time to wait. Relays make nearly twice the requests that they did, so the mean over a space of 200 has risen.
