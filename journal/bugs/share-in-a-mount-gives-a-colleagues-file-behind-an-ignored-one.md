# `share` in a mount gave a colleague's file from behind an ignored one

**Found by.** A tester, a model.

**How it showed.** The mount showed the user's ignored `notes.txt`. `share` exited 0, and the link gave a colleague's file of that name.

**Cause.** An ignored file is no unsaved change, and has no saved version that was seen.

**Fix.** `share` refuses a path at which the mount keeps a file back, as it does in a folder.

**Test.** [`share-in-a-mount-gives-a-colleagues-file-behind-an-ignored-one`](../../tests/cases/links/share-in-a-mount-gives-a-colleagues-file-behind-an-ignored-one.py).
