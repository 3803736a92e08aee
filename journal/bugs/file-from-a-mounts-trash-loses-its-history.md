# A file from a mount's trash lost its history

**Found by.** The tester of the clients, a model, as a lead. It was then reproduced on the real program.

**How it showed.** It came back as a new document.

**Cause.** The trash is ignored, so the move there was saved as a deletion, and nothing was left to pair the move back with.

**Fix.** It goes on from that deletion, if nothing else has become of the document.

**Cost.** None.

**Test.** [`file-from-a-mounts-trash-loses-its-history`](../../tests/cases/mount/file-from-a-mounts-trash-loses-its-history.py).
