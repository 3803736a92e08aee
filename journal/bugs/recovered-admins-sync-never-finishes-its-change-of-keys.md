# A recovered admin's `sync` never finished the change of keys

**Found by.** The tester of the operator's tools, a model.

**How it showed.** With the former admin off, a colleague's `passphrase` exited 75 however often both synced.

**Cause.** The kit closes no epoch. Admins take that over in turn, and a `sync` ended before any turn but the first.

**Fix.** A command takes over from the kit at once. `sync` stays for the closing whenever the newest epoch's issuer is no acting admin.

**Cost.** One `sync` takes some seconds longer.

**Tests.** The case of this name, which failed before the fix.
