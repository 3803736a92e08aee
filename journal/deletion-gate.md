# One gate for deleting a blob

## The problem

Eleven paths deleted blobs, each on its own grounds: an acknowledged put, a note, an earlier read, three empty looks. Each ground could be out of date, or wrong, by the time of
the deletion. [The protocol](../docs/design/deletion.md) has the rules that replaced them.

## Options

These were judged by reading.

| option | judgement |
|---|---|
| Mend each path | The smallest change. The read-back's second deletion, a vault's sweep and a lender's deletion of bundled members had the same gaps, and no case. |
| The caller hands the gate its bytes, and the gate keeps them in escrow | One download fewer, and no wait before the deletion. But an acknowledged put that never landed would leave the mover's disk with the only copy. |
| **The gate reads the other copy itself** | Chosen. A caller passes only names, so no stale finding of its can matter. The notes of copies made ahead and the lender's batches of deposits went. |

`Layout::name` returns a `BlobName`, which carries its blob and epoch. So litter and read-backs know what they delete. `Reach` deletes one only with a `Proof`, whose fields are private to the gate,
and `tests/layers` refuses to let any other module make a plain name of it.

## What it costs

- A moved byte is downloaded twice more, and written to the disk once.
- On a store that is stale for its whole bound, a move takes one more S. In the simulator, with a drive that is always 60 s late, `done` came 113 s after the next save, where the test had allowed 80.
- A sweep downloads what the restored store has brought back. It deletes no kept blob's name that the store has denied three times, or one late put would cost a download of the whole space.

## Wrong guesses

- Under `cranny limit`, the gate's reads first queued behind every copy of the round. No piece was finished until nearly all were copied, so helpers took each other's: 306 puts for 300 blobs.
  Those reads now go first.
- A round began by waiting for all deposits. That was harmless on a sole store, but now cost an admin that takes over pieces another S. It waits only before it calls a blob lost.

## What is left

A deletion that timed out can still be carried out after the escrow has let go, and after a restore. It cannot be recalled, so the bytes would have to be kept for ever.
A device that is no lender cannot read a vault, so it [judges by a token](bugs/move-deletes-a-vaulted-files-restored-copy.md) whether a first copy may leave its escrow.

## Finer rules

[Deleting a blob](../docs/design/deletion.md) gives the outline of these.

### Proofs

The gate reads the upload's record afresh, and deletes only on one of these:

| proof | when |
|---|---|
| The record says that the name is unneeded | The blob is freed or released, was never stored in that epoch, or is of this device's own unfinished upload and was put in vain. At a vault's place, the keeper must first [uphold](../docs/design/vault.md#garbage) that it is freed or bundled. |
| A keeper's word | The blob is in a vault that this device cannot read. A move needs a word from after its closing. The first copy goes into escrow, and is made common again if the homes then lack the newest commit, or the token that this device put as it took up the move. A sole store for content only gets that token too. The new keys' marker must show S after that put, or at the end if the stores had no room for it. |
| A compaction's verdict | Its drops are saved, the device is still an admin, and the keys have not changed. A full store loses garbage before the drops are saved. |
| Another copy | The blob, or the bundle that holds it, was just read at another place and has its signed hash. It goes into escrow. |
| Enough pieces | All that should be kept were just read, and a recovery or a keeper deletes one on a full store. |
| Remains | The pieces are served and make no blob. |

A kept blob with no other copy is first put in the newest epoch. A name that is not served is not deleted, since the answer may be wrong.

### Escrow

Stores can go back to a backup and then carry out a deletion. So the device first writes the blob, sealed, to its own disk. It keeps that until it has read the
blob whole from the stores, S after the deletion, in a later run if need be. If that read fails, it puts the blob again, and reads again. `travel` and `forget` wait for this.

| situation | what happens |
|---|---|
| 1 GiB is kept, or as much as the disk has left | Further deletions wait for those before them. |
| The disk has no room for one blob | Up to 32 MiB is kept in memory. With a single store the deletion fails instead, and names the directory. |
| A store goes back during its sweep | The sweep's token is gone. So the device takes its epoch for live, even with no commit or marker left, and puts those and its blobs back. |
| A sole store gives a deletion no answer, or the run ends | The deletion may land later. So the copy is read again at doubling ages, in later runs too, until 16 minutes have passed. Such blobs may take half of a full escrow. Once one has been read, `travel` and `forget` do not wait for it, nor `sync` for a store for content only that is stale or out. A full disk ends its watch. |
| A move leaves a single store | Nothing is let go before the limit, or the end. |
| The store is on WebDAV or behind rclone | A failed or overlapping put can destroy what another device has put. So a blob is also kept while it is copied. If that put fails, or its piece was taken from another helper, the copy is read again after 2 s and at each doubling of that, for two minutes. |

### Remains

A thief can spoil any name that it knows, so `done` cannot wait for ever on bytes that do not open. Each such piece is asked for 16 times, or three if it is over 64 KiB.
Before and after that, an object of the same size, which the device has just put on that store, must arrive whole. Otherwise the store counts as out.
If it has no room for that, a home takes the object, and the answer must have the piece's full length. A blob with a spoiled piece is called lost only after such a trial, if any store takes one.
What it serves is written to the disk, if there is room and fewer than 128 are there, and then it is deleted. That file stays while the blob is lost. Shards that a restored store
brings later are joined with it.
