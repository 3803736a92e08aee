# A thief answered a join that had outlasted its invite

**Found by.** The tester of known limits, a model.

**How it showed.** `done` waited until the stolen laptop's invite had expired. A join from before then still waited, took the thief's answer
and sent its folder.

**Cause.** The expiry stopped only a request that was not sent yet.

**Fix.** A joiner takes no answer after the expiry. Having `done` wait for a standing request was rejected, since the thief can copy and
delete that.

**Cost.** A joiner that is off until after the expiry needs a new invite, even if it was answered in time. Its unused entry stays listed
until it is revoked. A joiner whose clock is behind is exposed for that much longer.

**Tests.** The case of this name.
