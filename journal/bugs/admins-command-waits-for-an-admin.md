# `share`, `restore` and `signpost` waited for an admin, on the admin's own device

**Found by.** The tester of the core under load, a model, with operators' commands in random order.

**How it showed.** A member revoked their laptop while the admin was off. On the admin's device, with no `cranny run`, those three
commands waited out their time, and said that an admin's device must come online. Running them again did not help, and `sync` did.

**Cause.** They retry a save or a `refresh` that needs new keys, and nothing in them calls `Space::tend`, which `sync` runs beside its pass.

**Fix.** Whenever a command's attempt has to wait, the loop that all commands share (cli/context/waiting.rs) has an admin that is not running change
the keys, as a `sync` would.

**Cost.** A save first waits 20 s for another admin, so a shorter `--timeout` still ends before the change. The move is left to the next `sync`.

**Tests.** The case of this name, which failed before the fix.
