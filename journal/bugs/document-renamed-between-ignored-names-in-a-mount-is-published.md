# A document that is renamed between ignored names in a mount is published

**Found by.** A tester, a model.

**How it showed.** With `*.env` ignored, a colleague's `site.env` was renamed to `mine.env` in a mount, and then edited. She got `mine.env`, with the new text.

**Cause.** A mount saves a document that the space already has whatever the rules say, as [its manual](../../docs/mount.md) states. A rename keeps the document.

**Fix.** None was tried.

**Test.** [`document-renamed-between-ignored-names-in-a-mount-is-published`](../../tests/cases/document-renamed-between-ignored-names-in-a-mount-is-published.py), expected to fail.
