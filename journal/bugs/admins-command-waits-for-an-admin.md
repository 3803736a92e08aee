# `share`, `restore` and `signpost` waited for an admin, on the admin's own device

**Found by.** The tester of the core under load, a model, with operators' commands in random order.

**How it showed.** A member revoked their laptop while the admin was off. On the admin's device, with no `cranny run`, those three
commands waited out their time, and said that an admin's device must come online. Running them again did not help, and `sync` did.

**Cause.** They retry a save or a `refresh` that needs new keys, and nothing in them calls `Space::tend`, which `sync` runs beside its pass.

**Fix.** None yet.

**Tests.** In `tests/cases`: `admins-command-waits-for-an-admin`.
