# When a pairing ends

## The problem

A paired laptop is let into each later space with nobody asked. That was meant to stop once it is revoked anywhere, and it stopped only if the offering
device could read that revocation. A tester, a model, revoked a person with both her devices. Her desktop could then no longer read that space, and went on offering.

Asking in which other ways the desktop could fail to read it gave five stories, and the real program leaked in each:

| the desktop | the laptop got |
|---|---|
| is revoked too | a space that was on offer, and a later one |
| is revoked too, and forgets the space | both |
| is refused by the space's store, so it never finds its notice | the one on offer |
| is refused, and forgets the space by force | the one on offer |
| reads the revocation, and leaves before it has opened the space that holds the tie | both |

The gate had its rule the wrong way round. While a space was unread, a stranger with an invite waited. A paired device, which is far likelier to be in that space, did not.

## Options

| option | outcome |
|---|---|
| The notice of a revocation names the others that went with it | It misses a later revocation, and a notice that is never read. |
| End only ties to devices that the lost space had | The device file would need every roster: 8 bytes an entry, twice, rewritten at each change. And the peer may have joined since. |
| End every tie as the space is lost | The ties lie in other spaces' databases, which may be shut or out of reach just then. |
| Count lost spaces in the device file, and note the count with the ties | Chosen. It needs no store, and `forget` cannot undo it. |

Revoked slots are counted as they stand, so a home that was revoked under an earlier release ends its ties too.

The gate now lets a paired device in only if every space was read and the tie still stands. So withdrawing an old offer is only tidying, and the tie is kept before
the reply of a pairing is put. No offer is made without fresh news of every space, since it holds a name and a store's credential.

A tie that lapses in this way leaves its letters. Deleting them was the first idea, but a stolen laptop that finds its notice would then erase what tells its revoker which other spaces it has.

**Cost.** A device that is revoked from one finished project must be paired again. Nothing tells its user so but the manual.

## What stays

A device that has left a space in good order does not hear of later revocations there, just as in a space that it was never in. Ending pairings at each `travel FOLDER` would close that.

## Why a newcomer still waits for another space

A tester's newcomer waited ten minutes, because another of the inviter's spaces refused its key.

| option | outcome |
|---|---|
| Let in whoever the unread space did not have at the last look | A laptop that joined it since, and was revoked, gets in. An inviter that was off for a week has just that view. |
| The request lists the joiner's spaces | The list is as old as the request, which may wait for days. |
| The inviter asks the joiner afresh | Sound, for two more stored things and a round of syncs. Not built. |
| Keep the wait, and say so | Chosen. `invite` names the space and the way on, and `join` points to the inviter's `status`. |
