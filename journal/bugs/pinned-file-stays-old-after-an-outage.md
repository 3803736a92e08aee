# A pinned file stayed old after an outage

**Found by.** The tester of the clients, a model.

**How it showed.** With pins larger than the cache, an earlier version went on standing in, online and after `sync`.

**Cause.** Only another download ended the state of failure, and none came.

**Fix.** A lease that runs 3 s after the failure ends it too. Opening an earlier version then tries the present one.

**Cost.** While only the content is out of reach, such an open waits for that attempt.

**Test.** [`pinned-file-stays-old-after-an-outage`](../../tests/cases/folder/pinned-file-stays-old-after-an-outage.py).
