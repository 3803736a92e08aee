# `share` chose a store that was out, and stuck to it

**Found by.** The tester of vaults and links, a model.

**How it showed.** It never succeeded, and every admin's `sync` and `role` then exited 75.

**Cause.** The link was recorded before its store had been tried, and every keeper then owed it a copy.

**Fix.** A store must answer before a link is recorded on it. If it turns out to be full, that link is ended and another
made elsewhere.

**Cost.** One request more, or 8 s for a silent store.

**Tests.** The case `share-sticks-to-dead-store`.
