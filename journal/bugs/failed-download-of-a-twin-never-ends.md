# The failed download of one of two equal files never ended

**Found by.** The tester of the folder, a model.

**How it showed.** `sync` made over 95,000 requests in 40 s, and the sound copy never came.

**Cause.** The second file waited for the first one's transfer. At its end both were hurried, also after a failure, and the first went first again.

**Fix.** A carrier that failed or has to wait keeps its pause, on the way up too. Its followers go without it.

**Cost.** None.

**Tests.** The case of this name.
