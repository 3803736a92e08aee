# new-login-never-refills-wiped-store

**Found by.** A tester, a model, whose part was revocation, logins and the recovery kit.

**How it showed.** One of three stores has a login for each device, and is wiped. The only device is lost. On a new one `recover`
exits 1, the store is never refilled, and the revocation stays at `cut off`. `check --repair` and `store credential` fail too. The
advice is to sync another device, and there is none.

**Cause.** A login that shows no marker needs another to vouch for it, in `shows_space` in `revocation/place.rs`. With no shared
credential and no earlier login of this device's, none can, and the user cannot say that the place is right. It came with the
guard on writes through a login.

**Fix.** A wiped store and another user's empty folder give the same answers, so trusting the login unasked would bring back the false `done` of
`login-before-join-sees-another-folder`. Where the device has no credential that could vouch, `store login` therefore asks whether the store was
wiped, as `recover` asks whether one is gone. Only a person at a terminal can answer. The error says so.

**Cost.** A wrong yes makes revocations miss that store.

**Tests.** The case `new-login-never-refills-wiped-store`. It has gained the step in which the user answers, a check that `--yes` does not, and a `check` of the refill.
