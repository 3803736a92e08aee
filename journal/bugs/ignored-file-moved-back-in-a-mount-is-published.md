# An ignored file that is moved back over a colleague's in a mount is published

**Found by.** A tester, a model.

**How it showed.** The user's ignored `site.env` hid a colleague's. He renamed it to `off.env` and back, and she got it as a conflict copy.

**Cause.** Once the path shows a document of the space, whatever replaces that is saved.

**Fix.** An unsaved file remembers the paths at which it was kept back. Back at one of those, it only hides the space's file again. An editor's temporary file never had the document's name.

**Cost.** One more kind of row in the spool.

**Still open.** An ignored file that is moved over a document whose name it never had is saved, since editors save so.

**Test.** [`ignored-file-moved-back-in-a-mount-is-published`](../../tests/cases/ignored-file-moved-back-in-a-mount-is-published.py).
Expected to fail, for what is still open: [`ignored-file-moved-over-a-document-in-a-mount-is-published`](../../tests/cases/ignored-file-moved-over-a-document-in-a-mount-is-published.py).
