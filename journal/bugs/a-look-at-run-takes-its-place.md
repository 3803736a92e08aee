# A look at `run` could take its place

**Found by.** A tester, a model, by reading.

**How it showed.** It was never seen. A starting `run` could have said that it was running already.

**Cause.** Commands asked whether it ran by taking its lock for an instant.

**Fix.** They count a semaphore's permits, and take none.

**Cost.** None.

**Tests.** None: nothing outside the process can hit that instant.
