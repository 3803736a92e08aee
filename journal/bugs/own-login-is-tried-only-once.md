# own-login-is-tried-only-once

**Found by.** A tester, a model, whose part was revocation, logins and the recovery kit.

**How it showed.** `done` is false. A laptop's own login comes to list. `store login` finds that, and says that a revocation will
wait for it. None does.

**Cause.** `check_logins` in `own_logins.rs` passes over a login that has the row `PowersTold`, which is kept for good. What
`store login` has just found is not noted, and the device never tries the login again.

**Fix.** `store login` notes what its own probe has found (`note_login`). A device's own trial is also made up to three times
before an open answer counts as "can".

**Cost.** None. A login that gains a power is still noticed only by `store login`, or through the shared credential.

**Tests.** The case `own-login-is-tried-only-once`.
