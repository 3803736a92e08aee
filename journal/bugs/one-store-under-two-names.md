# one-store-under-two-names

**Found by.** The tester of the connectors, a model.

**How it showed.** `create` took `127.0.0.1` and `localhost` for two homes. One lost disk then took a saved write, and
two of a device's three shares.

**Cause.** A store's identity was the text of its URL.

**Fix.** `create` puts different bytes under one name on all its stores, and refuses two that serve each other's. `store
add` refuses a place that shows the space's markers.

**Cost.** A server cannot be renamed by adding it under its new name with the same path. Add an empty path on it.

**Tests.** In `tests/cases`: `one-store-under-two-names`.
