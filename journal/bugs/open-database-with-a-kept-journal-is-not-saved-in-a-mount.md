# An open database with a kept journal was not saved in a mount

**Found by.** The tester of the clients, a model, as a lead. It was then reproduced on the real program.

**How it showed.** With `journal_mode=persist`, `sync` exited 75 for as long as it was open.

**Cause.** Only a journal of no bytes counted as empty.

**Fix.** The folder's rule applies, by which a head of zeros is empty too.

**Cost.** None.

**Test.** [`open-database-with-a-kept-journal-is-not-saved-in-a-mount`](../../tests/cases/mount/open-database-with-a-kept-journal-is-not-saved-in-a-mount.py).
