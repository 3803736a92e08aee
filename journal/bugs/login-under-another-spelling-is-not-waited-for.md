# login-under-another-spelling-is-not-waited-for

**Found by.** A tester, a model, whose part was revocation, logins and the recovery kit.

**How it showed.** `done` is false. A new device logs in with a store's bare URL, where the space's has an option. It is told that
its revocation will wait for that login, which can list. It joins without a warning, and no revocation waits.

**Cause.** Own logins are keyed by the exact URL. `store login` takes the space's spelling only if the device is in the space
already. Afterwards `own_login` finds none, so nothing is noted, and the login stays in the device file.

**Fix.** A device tries each login that it was given for any URL on a store's server on that store, and announces those that are
let in.

**Cost.** One trial for each such login and store, which may be a failed login. The device still does not use it under the other
URL, and a sponsor does not note it before the device's first sync.

**Tests.** The case `login-under-another-spelling-is-not-waited-for`.
