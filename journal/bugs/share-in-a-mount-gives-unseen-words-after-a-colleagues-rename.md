# `share` in a mount gave unseen words after a colleague's rename

**Found by.** A tester, a model.

**How it showed.** The user read a story. A colleague added a name and renamed its folder. `share` exited 0, and the link gave the name.

**Cause.** The record of what was read [stayed at the old path](colleagues-rename-makes-a-false-conflict-in-a-mount.md), so the file passed for one that was never opened.

**Fix.** `share` also goes by the records at the document's earlier paths.

**Test.** [`share-in-a-mount-gives-unseen-words-after-a-colleagues-rename`](../../tests/cases/links/share-in-a-mount-gives-unseen-words-after-a-colleagues-rename.py).
