# A second store's key undeletes on the first

**Found by.** The tester of stores, a model.

**How it showed.** Two buckets of one server had a key each, and one key reached both. `revoke` said `cut off` and `done`, and a copy of the disk then undeleted its pickup and read a file. `travel` and `unshare` were wrong in the same way.

**Cause.** The credential of a store in use was tried only on that store.

**Fix.** `credentials/neighbours.rs` tries it on the space's other stores of its server. A revocation leaves out one that no lost device has, or whose cancellation it awaits at that stage anyway. `unshare` tries those that the link holds.

Removed stores are [another bug](second-stores-key-undeletes-on-a-removed-one.md).

**Cost.** A few requests for each pair of stores on one server. A server may log them as refused.

**Tests.** The case of this name, `second-stores-key-undeletes-after-travel`, `second-stores-key-undeletes-a-links-copy` and `second-stores-login-lists-the-first`. All failed before the fix.
