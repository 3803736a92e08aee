# One silent store of four held an admin's `sync`

**Found by.** The tester of the record, a model.

**How it showed.** With four stores and one silent, an admin's `sync` ran for minutes, and took the three sound stores for wiped. Its new file was saved meanwhile.

**Cause.** From four stores on, each lacks some blobs by design. The look for losses asked the silent one, waited out each request, and counted it as having no piece. So every sound store was refilled, which waited in the same way for every blob.

**Fix.** That look waits at most a lease for another store, and asks none that is known to be out. It takes such a store to hold what it should.

**Cost.** The loss of a stand-in's piece shows only once the other store is back. The refill of a store that really was wiped still waits for a silent one.

**Tests.** `tests/cases/stores/one-silent-store-of-four-holds-an-admins-sync.py`.
