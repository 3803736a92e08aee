# The last admin left the space to one that could never enter

**Found by.** The tester of the changes to journeys and the page, a model.

**How it showed.** A second admin was let in, and stayed off until its invite had expired. `travel` on the first exited 0, and only the kit
opened the space.

**Cause.** A join now ends with its invite. But the joiner's pickup is whole, so it counted as an admin that stays.

**Fix.** `travel`, `role` and `revoke` count on an invited admin only once it has written something, as `join` and `sync` do on entering.

**Cost.** None.

**Tests.** `travel-counts-on-an-admin-that-never-came-in`.
