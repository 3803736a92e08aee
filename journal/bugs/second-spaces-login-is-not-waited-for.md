# `done` did not wait for the login of a device's other space

**Found by.** The tester of the last fixes, a model.

**How it showed.** A laptop created a space of its own on a shared space's server, with a login that can list. It synced both.
Its revocation from the shared space said `done`, while that login listed the space's objects.

**Cause.** `untried_spare_logins` tries only what `store login` has stored. The credential that `create` took is kept as the
other space's shared one.

**Fix.** None yet.

**Tests.** The case of this name, which is expected to fail.
