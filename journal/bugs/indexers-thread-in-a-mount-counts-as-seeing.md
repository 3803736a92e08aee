# An indexer's thread counted as the user's seeing

**Found by.** The tester of the clients, a model, as a lead. It was then reproduced on the real program.

**How it showed.** After a worker thread had read a colleague's version, a save from a shell replaced it.

**Cause.** Programs were told by the thread's name.

**Fix.** They are told by the process's.

**Cost.** One more read of `/proc` for a worker thread.

**Test.** [`indexers-thread-in-a-mount-counts-as-seeing`](../../tests/cases/mount/indexers-thread-in-a-mount-counts-as-seeing.py).
