# A login that showed another user's folder made `done` false

**Found by.** Testers, which are models: that of the connectors, and for `join` the one who tried to break the fixes for revocation, logins and refills.

**How it showed.** A server gives each user a folder of their own. An admin gave a new user's login to `store credential`, or to `store login` before
`join`. That user's empty folder acknowledged the revocation's deletions, and the lost laptop read on in the real one.

**Cause.** Nothing told one place from another: the probe only shows that a place works as a store. The first fix compared places in those two
commands alone, and only for the spaces that opened then. `join`, `recover`, a paired device's gift and another admin's `store add` still put a login
to use unchecked, and after the change it vouched for itself.

**Fix.** A new credential or login counts only if it shows the space: by an epoch's marker or, as after a wipe, by an object just put through the
shared credential or a login that has passed. Until then the engine puts and deletes nothing through a device's own login, since a refill would put
the markers there. The store counts as out, with a message that names the cause. `join` and `recover` run the check at once, and fail with that message.

**Cost.** One check for each login and space. A credential cannot be replaced while the store is wiped and the old one is cancelled too; `store add`
of another path and `store destroyed` get past that. With a credential for each device, a new login cannot refill a wiped store: another device has
to, or [its user says that it was wiped](new-login-never-refills-wiped-store.md). A joiner makes its first pickup before it can check, so one share
may lie in the other folder until the login is mended and the pickup moves. Logins that an earlier release has used are taken as they are.

**Tests.** The cases `new-login-sees-another-folder`, `login-before-join-sees-another-folder` and `recover-after-login-sees-another-folder`.
