# An admin repeated its last look without a pause

**Found by.** The tester of revocation, a model.

**How it showed.** During a long drain an admin sent 142,760 requests in 32 s.

**Cause.** Each look stored the admin's notes and announced a change, even if they were the same. That ended the drain's
own wait.

**Fix.** `Authority::note` stores and announces only a real change. The case now counts 894 requests.

**Cost.** None.

**Tests.** The case `slow-device-makes-admin-spin`.
