# An undo published noise that was moved over documents

**Found by.** A tester, a model.

**How it showed.** Encrypted copies were saved, and then moved over 30 stories. The brake held. `deletions --undo` said that it brought back 30 files, and saved the noise for everyone.

**Cause.** The undo planned a fetch. The search for files that took one another's places then found the move, and turned that into a save.

**Fix.** A file whose bytes are to go is no end of a move.

**Cost.** None.

**Tests.** [`undo-publishes-noise-that-was-moved-over-documents`](../../tests/cases/folder/undo-publishes-noise-that-was-moved-over-documents.py).
