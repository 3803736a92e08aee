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

## Finer rules of moves

[The design](../docs/design/revocation.md) has the main path. These details were moved from that page.

The closing admin starts a *job* of 256 pieces, shared among up to 32 devices that volunteered during the
ballot or the drain. They are drawn from those heard in the last minute, and from all devices if those are under 64 or the move is over 32 GiB. Eight writers do without the other admins, and twenty without any. An admin with no helper copies up to 1 GiB of large blobs during the drain. With over 2 GiB for each, it waits up to 25 s for idle ones to wake. A job is for all that has closed by its start. In format 4, a crew
begins the next as soon as every piece of the one before is deleted, and deletes only in the later epochs. Each job's admin finishes its own, and its look covers the earlier epochs too.
A revocation's job replaces a routine move at once. Neither happens if the stores change. Otherwise whoever finishes one job starts the next. A silent helper's pieces pass to the others, which read the crew's logs first, since news can be late. One whose own renewals queue takes one share at a time. The admin does those of one that takes twice
as long as itself. As one of a crew of eight or more, it redoes whatever is unreported once that is at most 512 blobs and 64 MiB.
In such a crew, with up to 8 GiB to move, each helper is also heir to one piece of several others. It takes that on once its owner has had half as long again as most of them took, unless its own renewals queue. For each blob in a piece, finished or
only reserved:

1. Rebuild it from local files, or fetch it, and check its signed hash.
2. Put it under the newest epoch, whichever that is by now, under an epoch lease.
3. Read the new copy back and check its hash, waiting up to S for it to show. It keeps the pieces that show, and asks again at once for the others.
4. Delete its old name on every store that may hold it (I6). Wait S, and read that back.

A helper that comes second to a piece first asks for the old names. If none is served and the new copy is read, it deletes nothing. It gives a piece up once another reports it deleted.

Steps 3 and 4 are those of [every deletion of a blob](../docs/design/deletion.md). A move has no helpers if two of its stores, or its only one, may write in place.

A blob that cannot be read, and has no intact copy in a later epoch, is *lost* after three looks, S and at least a second apart, from stores that serve
another object. The device then remembers and reports the loss, and the move goes on. Its name is read back with the rest, so the blob is moved if it shows after all.
Recalls, emptying and sweeps go by the same rule. A name that was only reserved is passed over once every store has denied it twice more, S after the first time.

A letter, a grant, a commit, a deletion or a read-back that is slow is sent up to twice more, if its store has answered a later
request, or has answered others that were sent with it and then fallen quiet. A move gives way to everything else. The helpers start with 128 requests in flight among them for each three stores,
and from six stores on as many again for the homes' records, counting a megabyte as one. Until requests queue, and always from 320 devices on, a small one counts for less on a long link, down to a sixty-fourth. Each doubles its share every L/2 while its lease renewals take less than L/8 longer
than its quickest, and halves it while they take more than L/4 longer.

An object that is served after its deletion is deleted again, beside 16 fresh names that no thief
knows. If those come and go within S, a thief put the object back. If they take longer, the store is
staler than declared: the device raises its bound to twice the oldest wrong answer, an admin rotates
to give everyone that bound, and the step starts again. A cut-off reads its deletions back in the
same way, 16 times over. If an answer is still wrong after a minute, the revocation waits.

Closed logs and hints are deleted in the same way. What was [archived or bundled](../docs/design/compaction.md#bundles) earlier is only asked for. Helpers say when they have deleted their pieces, and
again when they have read that back. The admin begins on the first word, so that all read-backs share one wait of S.

In format 4, a crew of eight or more leaves to the full look each name whose deletion a store has confirmed, and each reserved one that all have denied three times.
A piece with no other names needs no second word, and its escrow is released afterwards. That does not hold with a store for content only, or in a move onto a single store.

Every blob is put through one gate, `blobs/permit.rs`, which asks again whenever a lease is renewed. The blob must be kept, and the records must lead a later move to that name.
An older blob also needs a saved `Copied`, or else the closing of each earlier epoch in which a vault or a bundle could have taken it. None can in an epoch that a
revocation begins, so a move waits only for its own closing. A helper's job must not be over. Only a repair puts in an older epoch, and only while no move is owed.

A reader that misses a name looks in the epochs above. It calls a blob lost only after it has asked them in
order, S apart, and has then found no new epoch.
