# A demotion ends a link that its holder can undelete

**Found by.** The tester of stores, a model.

**How it showed.** A bucket began to keep versions. A demotion ended a link there, `unshare` said `done`, and the holder read the earlier version.

**Cause.** Every link that nobody had asked to end was left to a revocation's wait for credentials. A demotion, an expiry and a deletion have none.

**Fix.** Only a link that a revoked device could know is left to that.

**Cost.** Such an end takes a few more requests, and stays pending where the copy cannot be purged.

**Tests.** The case of this name, which failed before the fix.
