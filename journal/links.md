# A link has its own copy

A link must follow one document, survive rotations, open nothing else, and let its holder harm
nothing but the link. On a store where knowing a name means being able to delete it, the last of
these decides the design.

| option | why not |
|---|---|
| Hand out the document's own name and read keys | The holder could delete the space's only copies. Small files share blobs, so the keys would open their neighbours. Every rotation would break the link. |
| A copy that every member keeps up to date | Every device would know every link, so every revocation would end them all. |
| A copy that only the sharing device keeps | It stops following when that laptop is shut, and nobody could delete it once the laptop is stolen. |
| **A copy kept by the sharer's devices and the admins** | Chosen. These are exactly the devices that can open a pickup's ticket, so a link reuses the ticket, its sealing and its notice. |

The cost is a second copy of the file, put whole at each edit.

## Finding the copy again

Nothing can be listed, and a holder can overwrite any index of the copy. One choice was to record
each edition in the log first, as uploads are. That costs a manifest for each edit, and a keeper that
dies holds `unshare` open. Instead a link may use only 257 names: a head, and two alternating sets of
128 parts of 8 MiB. Ending it deletes them all. That caps a link at 1 GiB, and makes ending one cost
about 1,550 requests on three stores.

## What the simulator found

Each of these passed the hand-written tests, and failed under `cranny-lab sim`. The first two
together failed 2 of 1,500 seeds.

- **Ending never finished on flaky stores.** All 1,550 requests had to succeed in
  one pass, which almost never happens when one in fifty fails. Each now gets five tries.
- **A new device said `done` too early.** An epoch's record
  told it that the old epochs were empty before the archive had told it of the link. `done` now
  waits for the archive.
- **A restored store brought ended links back** (6 of 4,000 seeds). The sweep knew only of epochs.
  Three of a link's names are now deleted last, and the sweep looks for them.

Reading the code found one more. An archive's facts rest on the closing admin's signature, so a
stolen admin could have recorded a link of its own as an honest member's, and had it renewed after
`done`. A link's record now keeps its sharer's signature, as an enrolment does.

## A link stays in its folder

[Pins](pinned-links.md) have replaced this and the next part.

A link followed its document into `private/`, and held all three home stores' credentials. It now goes
on one store. Every keeper must also know which moves it may follow, and the record has no field for that.

| option | why not |
|---|---|
| The sharer's device ends the link when it sees a move | An admin's device may publish the next edit first. |
| Keepers compare with the folder of the version that the link shows | A holder can delete that head, compaction drops that version, and there is no way to choose otherwise. |
| A further object under the link's ticket | The first release would not delete it, so it would outlast `done`. |
| **Two ids that no device has, in the record's list of devices** | Chosen. They are signed, archived with the record, and ignored by the first release, whose keepers go on following moves. The next format should give this a field. |

A link that is left behind keeps its last version rather than ending, since tidying up a folder should
not cut a lawyer off, and its holder could have had those bytes already.

## A document goes on only with its own past

A link follows a document, and the device that writes a version may not know of the link. So the rule is the writer's,
link or no link: other bytes never continue a document. A restore knows whose bytes it saves. A save has to infer it: from
the inode, then from the times, and, since an editor's save wipes out both, from the stored bytes of the files that have
vanished. Only that last step costs requests, so it is taken only for linked documents. Ending a link whenever an editor's
save meets any deletion would be simpler, and would end most links within days.
