# `done` did not wait for the login of a device's other space

**Found by.** The tester of the last fixes, a model.

**How it showed.** A laptop created a space of its own on a shared space's server, with a login that can list. It synced both.
Its revocation from the shared space said `done`, while that login listed the space's objects.

**Cause.** `untried_spare_logins` tries only what `store login` has stored. The credential that `create` took is kept as the
other space's shared one.

**Fix.** `spare_logins.rs` tries every credential that the device holds for the store's server, its other spaces' too. `create`,
`join`, `recover`, `store add`, `store credential` and `store login` tell the other spaces before they end, and a joiner tells its
sponsor. A login that can list counts even if it cannot get. One that is shown another folder does not count.

**Cost.** A few requests and one manifest, once for each such login and store. It caused
[another bug](login-of-two-spaces-holds-done.md). A joiner can speak only of the home stores.

**Tests.** The case of this name and `login-that-only-lists-is-not-waited-for`, which failed before the fix.
