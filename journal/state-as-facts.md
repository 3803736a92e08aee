# State as a set of facts, and checkpoints as archives

## The problem

The same manifests must give the same state, in whatever order they arrive, and a device that was
away for a week must catch up at the cost of what changed. Logs are deleted at every revocation,
about weekly in a large space, so "what changed" has to outlive the logs.

None of the options below was built and timed against the others. The sizes are arithmetic.

## Merging

| option | cost | verdict |
|---|---|---|
| A version vector for each document | A document that 500 people edit carries about 10 KB in every version. | Too large for digests, which every device downloads. |
| Parent links, delivered in causal order | Small, but one erased manifest stalls every device that built on it. | A thief could stop the space. |
| Parent links, in any order | Small. A missing middle version shows as a conflict copy until it arrives. | Chosen. |

A version is live until some version names it. A child that arrives first leaves a stub for its
parent. Nothing else is needed for convergence, and "an edit beats a deletion" falls out.

The first rule for who keeps the name was the lowest version id. Ids are random, so editing the
winner could make it lose, and two files would swap names on every disk. Versions now carry a
generation, and the longer line wins.

## Checkpoints

| option | cost at each revocation, 750,000 documents | catching up |
|---|---|---|
| A snapshot of the catalogue | About 100 MB built and uploaded again. | The whole snapshot, or a second structure to diff it. |
| An archive of the closed logs, in layers | Only that epoch's manifests. Older layers move as any blob does. | Only the pages whose sequences the device lacks. |

The archive also needs no second way to apply state. Its weakness is that it grows, so compaction
rewrites it without dropped versions.

Two wrong guesses:

- Rewriting seemed to need a floor, below which a restored device wipes its catalogue and starts
  again. That moves its view backward, and shows the folder layer an empty space. Keeping the fact
  that a version was dropped, 24 bytes, makes the floor unnecessary.
- The admin's signature seemed enough for a whole archive. A stolen admin could then write "this
  honest admin enrolled my new device" into one. Membership facts keep their authors' signatures.

## Finer rules

[The design page](../docs/design/documents.md) gives the normal path, and leaves these out. They describe format 4.

The end of a *version's* id names its author,
so that no other writer can reuse it. In a saved file with any bytes, the start is a hash of the version, and otherwise it is random. Of two versions under one id, the one that fits
the hash keeps it. Failing that, the earlier in its author's chain does, and then the higher hash. An id of format 2 skips the chain. From format 3 the author's part is inverted, which tells the two apart.
The one that keeps it supersedes the other. What only the other names as a parent gets a deletion in its signer's name, which `undo` takes back.

While a version is missing, what it supersedes looks live. So a file ranks last, and never has the name, if a version at its path descends from a missing
one whose line may be longer than its own. A new save counts its line as at least that long.

A database and its log are two documents, saved in one manifest with one *bond* among their
attributes. That pairs them through renames and repacks. A log shows under the name of its own version of the
database, two versions show as one only if their logs are equal too, and a version with a log is never merged.

A side that has become another file, such as a renamed conflict copy, is deleted and goes on as an *offshoot*: a
new document whose id is a hash of that version's. Live versions at two paths are merged only if one side alone
was renamed, and at most one was edited.

Readers refuse a manifest that says more than its author's role allows in that epoch. One that is
carried after that epoch has closed, and whose author has been demoted, keeps only what a writer could
say, and a drop of what is garbage anyway. A demoted writer publishes a view in each epoch, after
which its chain takes nothing that is dated back, unless a writer carries it, or any device in an epoch that leaves the author out.

The second half of an upload's id is a hash of
the first and of its owner, whose word on it replaces anyone else's. An id of format 1 names no owner. It belongs to
whoever a log of that format or an archive gives it to first, whatever later logs say.

A store that is *for content only* is never a home, and ranks only for blobs of 4 MiB or more. No file under 2 MiB refers to one of those.
If an epoch has as many such stores as others, or three, they alone rank for them. Their staleness bounds are no part of S. The largest takes the place
of S wherever a large blob must have come to show or to be gone: before it is called absent, and before a move's read-back.

A file of 16 MiB or more keeps its reservation if its upload is interrupted. The next attempt reads it again,
and puts only the blobs that the stores lack. It asks for each, except those acknowledged in the last ten minutes if
each store still has its first and last of them. An upload that has sat out an outage asks for the last four before it, and
is resumed if one is gone. A save deletes what it has put of uploads that it neither completes nor
leaves to be resumed. A download of 2 MiB or more keeps what has arrived, and checks
each chunk of that before it does without it.

A put of any copy that is put back needs a lease on its epoch. Objects that the page does not list need only the read lease, and a ticket's slow flag and testimony not even that.
An entry that cannot be copied to a second store counts as absent if a quorum denies it.
