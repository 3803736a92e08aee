# removed-stores-key-still-lists

**Found by.** The tester of the connectors, a model.

**How it showed.** After a move to another path on one server, the removed store's login, which every device keeps,
still listed the new path after `done`.

**Cause.** A removed store's credential was never tried on other stores.

**Fix.** Before `done`, each is tried on every store of the same server. It is sent to no other server.

**Cost.** Such a credential that was cancelled costs failed logins once for each revocation.

**Tests.** In `tests/cases`: `removed-stores-key-still-lists`.
