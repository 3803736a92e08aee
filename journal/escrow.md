# Keeping a blob while a sole store deletes its old copy

[One gate](deletion-gate.md) now does this for every deletion, on any number of stores.

## The problem

A sole store can go back to a backup, which lacks a blob's new copy, and then carry out the deletion of the old one. The mover held the bytes
in memory, so a kill lost the file (`mover-killed-during-a-restore-loses-a-file`). `store remove` onto one store did not hold them at all. It exited 0 with
three or none of eight files left (`restore-during-store-remove-loses-moved-files`). A lender's recall and the emptying of a vault had the same gap.

## Where the bytes go

None of these was timed. They were judged by reading.

| option | judgement |
|---|---|
| Rows of the database | No new interface. But it encrypts and syncs under the one lock that every reader needs, and its file never shrinks. |
| The same, except for blobs that the folder can rebuild | Free in the usual case. An edit or deletion between the kill and the next start loses the old version. |
| **A sealed file for each blob, beside the database** | Chosen. Writes run side by side, and the space comes back. It costs three methods on `Disk`. |

A file has a random name and is never overwritten, so one that is torn simply does not open. Nothing was deleted on its strength.

## When they go

A get may show any state of the last S, so the look at the new copy counts only S after the deletion. Waiting for that inside each blob's turn would
allow 128 blobs in each S. The look shares the wait of the piece's read-back instead. A piece is 1/256 of the space, so the disk is bounded apart from that, at 1 GiB.
A lender's batch can take 2 GiB more.

The look is made for every blob. That replaced two guesses at whether a restore could have happened: the client's count of refusals, and "no restore takes under a second".

When other stores are being emptied, a backup may have no copy at all. That pass reads each new copy whole, and lets go of nothing until the disk's bound or its end.
So up to 1 GiB survives a restore at any moment of it. Beyond that no order helps: the end state has one copy, as its user asked. `store remove` therefore
asks for every blob at its end, and exits 1 with the names.

## The backup is asked for first

The report proposed a stop between copying and deleting. The deletions are the engine's, and any admin or any later `sync` finishes a job. A stop would need a
durable flag that all admins obey, and a move that is owed also holds up refills, compaction and the `done` of later revocations. With two stores each has every blob, so
a backup from before the move holds the same content. The request is part of the command's one question.

## What is left

Three losses remain, and the same argument covers them. Take a blob that no device keeps, and a sole store that goes back to a state without it. No get returns those bytes, and no put can be made of them.
So a client prevents the loss only if it keeps the bytes at that moment. It cannot know the moment, so it would have to keep every blob for ever, which is what a device that follows everything does.

- **A save after the backup.** This is that case itself. [An open case](../tests/cases/restores/sole-store-that-goes-back-loses-what-only-it-held.py) shows it.
- **A deletion that timed out, and lands after a later restore.** A delete has no condition and cannot be recalled, and the two together leave such a state. The argument fails for a while, since the mover knows which blobs are at risk: it [keeps those longer](bugs/deletion-with-no-answer-lands-after-a-restore.md).
- **A restore late in a `store remove` of over 1 GiB.** It loses no blob that the same restore would spare a second after the removal's end. A larger escrow would only move that moment.

In each, `check` names the files.
