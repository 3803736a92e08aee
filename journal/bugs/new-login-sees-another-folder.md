# new-login-sees-another-folder

**Found by.** The tester of the connectors, a model.

**How it showed.** On a server that gives each user a folder, `store credential` took a new user's login. The empty
folder acknowledged the revocation's deletions, and the laptop read on in the old one.

**Cause.** Nothing told one place from another: the probe only shows that a place works as a store.

**Fix.** A new credential counts only if it shows one of the space's markers. If the store has none, as after a wipe, it
must show an object that the old credential has just put. `store login` passes the same test.

**Cost.** A credential cannot be replaced while the store is wiped and the old one is cancelled too. `store add` of
another path and `store destroyed` get past that.

**Tests.** In `tests/cases`: `new-login-sees-another-folder`.
