# A link showed a file that was moved over its own and edited in a mount

**Found by.** The tester of the clients, a model.

**How it showed.** After the next `share`, the first link's holder read the other file.

**Cause.** Only the moved file was marked as another document, and an editor replaced that before it was saved.

**Fix.** The mark passes to [its heir](../heirs-in-a-mount.md).

**Cost.** None.

**Test.** [`link-shows-a-file-moved-over-it-and-edited-in-a-mount`](../../tests/cases/links/link-shows-a-file-moved-over-it-and-edited-in-a-mount.py).
