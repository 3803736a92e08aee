# `travel` took a copied folder for a moved one

**Found by.** The tester of known limits, a model.

**How it showed.** A copy was attached while the original's drive was away. `travel` exited 0 and did not name the original.

**Cause.** A move was recognised by the marker, which a copy has too.

**Fix.** A space notes its directory's inode and time of birth when it opens. Only that directory counts as moved.

**Cost.** A move to another disk looks like a copy, so `travel` then needs `cranny forget OLD`.

**Tests.** The case of this name.
