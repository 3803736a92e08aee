# joined-folder-syncs-its-own-store

**Found by.** The tester of the clients, a model.

**How it showed.** `join` took a folder that held the space's store, which then uploaded itself without end.

**Cause.** Only `create` and `store add` compared the two.

**Fix.** `join`, `recover` and `attach` make the same check, for the stores that they know of. An invite or a kit names only the home
stores, so the device checks them all when it first attaches a folder.

**Cost.** That later refusal spends the invite, and leaves an entry to revoke.

**Tests.** In `tests/cases`: `joined-folder-syncs-its-own-store` and `joined-folder-syncs-its-content-store`.
