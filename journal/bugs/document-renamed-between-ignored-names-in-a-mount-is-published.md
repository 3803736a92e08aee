# A document that is renamed between ignored names in a mount is published

**Found by.** A tester, a model.

**How it showed.** With `*.env` ignored, a colleague's `site.env` was renamed to `mine.env` in a mount, and then edited. She got `mine.env`, with the new text.

**Cause.** A mount saved a document that the space already had whatever the rules said. A rename keeps the document.

**Fix.** [Nothing that is written under an ignored name is saved](../rules-in-a-mount.md).

**Tests.** [The case of this name](../../tests/cases/mount/document-renamed-between-ignored-names-in-a-mount-is-published.py), and [`edit-of-an-ignored-document-in-a-mount-is-published`](../../tests/cases/mount/edit-of-an-ignored-document-in-a-mount-is-published.py).
