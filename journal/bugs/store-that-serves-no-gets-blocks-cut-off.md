# One store that took deletions and served no get stopped a cut-off

**Found by.** A tester of the core, a model.

**How it showed.** `pending` for as long as that store was among the two quickest.

**Cause.** The cut-off kept the first two deletions that were acknowledged, and had to read just those back.

**Fix.** A deletion counts only if its store answers a get that is sent beside it.

**Cost.** One more get for each share.

**Tests.** The case `store-that-serves-no-gets-blocks-cut-off`.
