# One gate for deleting a blob

## The problem

Eleven paths deleted blobs, each on its own grounds: an acknowledged put, a note, an earlier read, three empty looks. Each ground could be out of date, or wrong, by the time of
the deletion. [The protocol](../docs/protocol/deletion.md) has the rules that replaced them.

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
