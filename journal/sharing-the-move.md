# Sharing the move

## The problem

`done` waits for the slowest helper. Stores offer no lock, so helpers cannot claim work, and they
hear of each other only through reports that are seconds old.

## What was tried

**Fixed shares.** The job's 256 pieces are dealt in turn. Nothing is done twice, but one device on a
hotel link holds up the revocation, and a bandwidth limit would make that common.

**Relief.** A helper with nothing left takes the far half of the queue of one that is behind, and
works backwards. Idle helpers split that half by rendezvous hashing. The first version judged how far
behind a helper was from how much of its share was gone. That counted the relief's own work, so each
round came later than the last: in the simulator a helper at a fortieth of the others' speed still did
36 of its 75 or so blobs. Judged by its own reports it does under 25.

Relief has a price. With 16 equal helpers, 2,106 puts moved 2,048 blobs: 3% were done twice.

**Idle helpers report too.** At first a helper that had finished fell silent. Each would then have
taken all the others for dead, and itself for the only heir to a dead helper's pieces.

On stores with no staleness and 2 GiB, 16 helpers reached 84 to 90% of linear. With S = 3 s, a long
tail of latency and a busy machine they reached 54 to 65%, in a move of about the same length. So the
earlier figures flattered it.

## The last reports, and the first seconds

On 350 ms links the median helper had deleted its pieces 9 s after the closing, and the admin went on after 19 to 29 s. Each report is a save and a stale read, and it waited for the slowest of 32.
Its own relief began only after S, with a thirty-second of the crew's leeway and 128 objects at a time.

| change | why |
|---|---|
| *Redoing.* In a crew of eight or more, the admin redoes what is unreported as soon as that is at most 512 blobs and 64 MiB. | So little takes less time to do than to hear of. A small move can cost twice the requests. |
| *Slots.* 512 objects at once. | Redoing 1,200 objects had taken 16 s. |
| *Ramp.* A share grows fourfold while nothing queues, and a small request counts down to a sixty-fourth. | A short move spent most of its time widening. |
| A round's first share goes by its pieces, and a job takes over the share of the copying ahead. | Each had begun again at the narrowest. Not measured apart. |

Virtual time, six seeds each, of `cranny-lab census --devices 100 --latency 350ms --p99 4s --stale 7s --rate 2.5 --revocations 1`:

| `done` | median | range |
|---|---:|---:|
| none of them | 69.4 s | 63.2 to 72.1 s |
| all but redoing | 68.9 s | 63.5 to 82.6 s |
| all but the ramp | 67.1 s | 63.0 to 74.1 s |
| all but the slots | 66.3 s | 61.5 to 73.9 s |
| all | 63.1 s | 59.1 to 76.8 s |

The worst seed did not improve, and the ranges overlap. Those are first revocations of 1.4 MB. Later ones, by another admin and beside an earlier move, took 78 to 97 s before, and were not measured again.

| not built | why |
|---|---|
| No crew on a slow link. | It suits that census, which has few bytes, and no space with real documents. |
| The admin asks for the names in place of a report. | A deleted name may show for S, and one of thousands would. |
| Copying while the next revocation holds saves. | Its early drain rests on there being no put. |

## Local files

A blob is rebuilt from the live files whose chunks it holds, and used only if its signed hash
matches. A blob with one superseded chunk is downloaded instead.

Fetching tells a mover that a blob has moved already, since the old name is gone. Rebuilding does
not. With one store out, every retry of the deletions would have uploaded the whole space again. So a
piece that failed after using local files is noted on disk, and later tries read the stores.

The measurements are in [Performance](figures-of-format-1.md#the-move).

## Three hands on a dead helper's pieces

`bulk::dead_helper_is_replaced` allows nine blobs to be put twice, and came to ten. Printing each round showed three allotments of
the dead helper's pieces within two seconds. Two helpers still counted it alive, and relieved it by rendezvous hashing. A third
counted it silent, and took its part as heir, which was dealt in turn. Then the job's admin found all the rest late, although the
heirs had only just been able to start. The wait before relief and the patience with silence are nearly the same span, so this is the usual order.

Blobs put twice of 300, on virtual time, over seeds 1 to 16 of that story:

| change | mean | worst | a slow helper instead: `done` |
|---|---|---|---|
| none | 1.4 | 10 | 19 to 21 s |
| the admin works from the far end | 1.8 | 9 | 20 to 21 s |
| a piece's relief is its heir, where that is idle | 3.6 | 13 | 19 to 21 s |
| the admin leaves a silent owner's pieces to their heirs | 1.1 | 6 | 19 to 21 s |
| **both of those** | 0.2 | 1 | 19 to 21 s |
| the first of them, and the admin leaves all that is not its share | 0.2 | 1 | 22 to 24 s |

With the dead helper `done` took 18 to 20 s in every row. The first guess, that the helpers' disagreement alone was the cause,
was wrong: mended alone, it made matters worse. In a large crew the admin still redoes the last few pieces, whoever has them.

## The first to fall idle took the whole relief

`bulk::slow_helper_is_relieved` allows nine blobs to be put twice, and came to twelve. The first guess was that repeating failed requests had done it, since it began to fail about then.
But other seeds showed that it had only ever passed by its draw. The first helper to fall idle took the slow one's whole far half, since no other heir was idle yet. The others
finished a second later and took their parts as heirs. They then worked through the same blobs in step, too close together to see each other's copies.

A piece is now left to its heir unless that heir is behind too. Over seeds 1 to 40 of that story:

| build | seeds with ten or more put twice | worst | `done` |
|---|---|---|---|
| eeab0ac9 | 18 | 43 | 35 to 50 s |
| when the test failed | 15 | 31 | 36 to 46 s |
| **a piece waits for an heir that is not behind** | 0 | 3 | 35 to 45 s |

The test keeps its limits and its seed, and has three more.
