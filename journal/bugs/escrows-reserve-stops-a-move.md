# The escrow's reserve stopped a move that had room

**Found by.** The tester of the gates for blobs, a model.

**How it showed.** With a single store and 7 MiB of free disk, a revocation stayed at `cut off`. Release 0.3.0 finished it.

**Cause.** Every deposit had to leave 4 MiB to the database, and on a single store memory cannot stand in.

**Fix.** A lone deposit has to leave only 256 KiB.

**Cost.** The database may find the disk full until that deposit goes.

**Tests.** `mover-with-room-for-one-blob-finishes-on-a-sole-store`.
