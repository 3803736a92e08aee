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

## Local files

A blob is rebuilt from the live files whose chunks it holds, and used only if its signed hash
matches. A blob with one superseded chunk is downloaded instead.

Fetching tells a mover that a blob has moved already, since the old name is gone. Rebuilding does
not. With one store out, every retry of the deletions would have uploaded the whole space again. So a
piece that failed after using local files is noted on disk, and later tries read the stores.

The measurements are in [Performance](figures-of-format-1.md#the-move).
