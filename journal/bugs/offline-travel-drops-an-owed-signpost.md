# `travel --offline` dropped an owed signpost

**Found by.** The tester of the operator's tools, a model.

**How it showed.** The only admin left with no word of the signpost, and the kit no longer got in.

**Cause.** Only the database knew, and that does not open offline.

**Fix.** An empty file beside the database notes an owed signpost, and another a lender. A new kind of errand would have made the device
file unreadable to 0.3.0.

**Cost.** A stolen disk shows that it was a lender's.

**Tests.** The case of this name.
