# own-login-of-removed-store-still-lists

**Found by.** A tester, a model, whose part was revocation, logins and the recovery kit.

**How it showed.** `done` is false. A laptop has announced a login that can list. The space moves to another path on the same
server, and the old one is removed. The revocation waits for nothing, and the login lists the new path.

**Cause.** `outstanding_credentials` drops a listing credential once its store is drained. `require_leftovers_harmless` then tries
shared credentials on the server's other stores, but nothing does that for a device's own, which nobody can try.

**Fix.** An announced login that can list is waited for after its store is drained too. If the store is declared destroyed, no
move off a store of its server finishes until `store cancelled`, which no longer asks a store that is out of use.

**Cost.** `store cancelled` is needed even where the removed store was its server's only one. No case shows the destroyed
store's part.

**Tests.** The case `own-login-of-removed-store-still-lists`.
