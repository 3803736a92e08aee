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
