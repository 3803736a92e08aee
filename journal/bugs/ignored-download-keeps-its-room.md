# An ignored download kept its room

**Found by.** The tester of the folder, a model.

**How it showed.** 60 MB of an ignored film stayed in `.cranny`, under `SAFE`.

**Cause.** The remains of any live document were kept for a later try.

**Fix.** Those of ignored paths go. Those of paths that are not followed stay, so that a `get` can resume, until `evict`.

**Cost.** The download starts over if the rule is lifted.

**Tests.** The case of this name.
