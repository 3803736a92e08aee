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

## Finer rules

[The design page](../docs/design/links.md) gives the normal path, and leaves these out. They describe format 4.

A caretaker puts an *edition*'s parts, in the set that its number
selects, puts the signed head that lists their hashes, and then deletes every other part from the last to the first.
It deletes them before the head if the edition shows nothing, or if the store has no room for the head.
It starts again if another caretaker's head shows after any part, or if a part is missing at the end.
A reader that misses a part starts again from the head. The caretaker looks for the notice before each put
and after the last, and deletes the copy itself if it finds one. The first edition waits until every
closing is sure to hold the link's record: the sharer has saved it and read it back 2S + 3 s later, or the caretaker that read it has
only one open epoch and nothing to forward. A put that failed may land over a later edition, so its
caretaker reads the link back four times in the next hour, and puts a new edition if it is spoiled.

A holder can open any part that is stored. So unless a caretaker has itself seen every store take those deletions, it asks each store for its head,
the first part of the other set, and the first beyond the edition. If one has more than that edition, it puts a new one.
Where a following link had nothing but its last edition, and a store shows no part beyond that or the new one, only that edition's parts are deleted.

A *pin* is a remark by a caretaker that names a link, a version, its path and a rank. `share` saves one with the link's record. A later `share` reads all
that is saved, and then saves one of the next rank. Caretakers show the version of the highest, or no file while the document has no live one, or all that came of that version is deleted. If the
pin says to follow, they show the file that has its path. A caretaker that finds another's head, and disagrees, reads all that is saved before it puts its own.

Compaction keeps a pinned version while any other version of its document is kept that is a file. It drops the later ones as usual, and the pinned one then leaves the history.

A link from before format 3 has no pin, and stays at the version that its head names. Once the upgrade's closing is read, a caretaker pins that, below
the rank of any `share`. In format 2, two marks keep earlier releases from following: each change of a file sets the highest bit of its mode, and a new
link's record lists its own id among the devices that it postdates.

A caretaker says in a remark when no store has any part of a link whose file is deleted.

To end a link: check each store's place, which is done again at the end, put the notice, wait S + L, delete all 257 names on each store, wait S, read them back,
try whether the credentials that it has held can undelete, and publish that it has ended. If the notice fails, the names are deleted first, and if a full store still
refuses it, the wait is 30 s longer. A revocation is not `done` while a link remains whose ticket the
device could open. A caretaker believes that a link has ended only once it has looked at the stores. Other devices
take a caretaker's word, and anyone else's only as a request to end it. If nobody asked for the end, the caretaker adds a remark that names the revoked devices which knew the link.

### Snapshots

A [link for a browser](../docs/guide/static-page.md) has a `Snapshot` remark by its sharer in place of a pin, with a path and an expiry. It has one edition: the file, or an
uncompressed ZIP file of the folder. Before the head, the sharer puts a signed *pass* under the first name of the unused set, so it ends as any link does.
The pass has the name, the size, a folder's index, and presigned gets of the head and each part. The link has those of the pass.
`Inventory` remarks, saved with the record, hold five bytes of the hash of each document's id and of each content, for `unshare` to go by.
A `MadeWith` remark holds two bytes of a hash of the store's shared credential, as it does for an invite. By that, any device tells that the
credential has been replaced since. Links and invites from 0.3.0 and earlier have none.

A presigned get lasts a week, so each object has one for every week counted back from the expiry, until a day before the sharer's present. A holder tries the likeliest first.

No caretaker puts a snapshot again, and compaction keeps nothing for it. A caretaker ends it when it has expired by that caretaker's clock, its file is deleted, its copy is found spoiled,
or its own upload was broken off.

A `PageAddress` remark names the page, and lists the ids of those that it replaces. It counts while its author is an unrevoked admin and no other lists it.
