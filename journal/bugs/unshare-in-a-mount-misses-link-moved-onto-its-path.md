# `unshare` in a mount missed a link that was moved onto its path

**Found by.** A tester, a model, who ran [the folder's cases in a mount](../folder-cases-in-a-mount.md).

**How it showed.** One shared file was moved over another. `unshare` exited 0, and the moved file's link still opened.

**Cause.** An unsaved move was looked for only if the path had no link of its own.

**Fix.** `unshare` also ends the links of the document that the draft stands for, and waits for no save.

**Cost.** None.

**Test.** [`unshare-in-a-mount-misses-link-moved-onto-its-path`](../../tests/cases/links/unshare-in-a-mount-misses-link-moved-onto-its-path.py).
