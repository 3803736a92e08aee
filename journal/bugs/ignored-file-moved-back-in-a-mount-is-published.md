# An ignored file that is moved back over a colleague's in a mount is published

**Found by.** A tester, a model.

**How it showed.** The user's ignored `site.env` hid a colleague's. He renamed it to `off.env` and back, and she got it as a conflict copy.

**Cause.** Once the path shows a document of the space, whatever replaces that is saved.

**First fix.** An unsaved file remembered the paths at which it was kept back. One that was moved over a document whose name it never had was still saved, since editors save so.

**Fix.** [Nothing that is written under an ignored name is saved](../rules-in-a-mount.md).

**Tests.** [The case of this name](../../tests/cases/mount/ignored-file-moved-back-in-a-mount-is-published.py), and [`ignored-file-moved-over-a-document-in-a-mount-is-published`](../../tests/cases/mount/ignored-file-moved-over-a-document-in-a-mount-is-published.py).
