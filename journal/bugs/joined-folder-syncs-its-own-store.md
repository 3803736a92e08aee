# joined-folder-syncs-its-own-store

**Found by.** The tester of the clients, a model.

**How it showed.** `join` took a folder that held the space's store, which then uploaded itself without end.

**Cause.** Only `create` and `store add` compared the two.

**Fix.** `join` and `attach` make the same check, for the stores that they know of.

**Tests.** In `tests/cases`: `joined-folder-syncs-its-own-store`.
