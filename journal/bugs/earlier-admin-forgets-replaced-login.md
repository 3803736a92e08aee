# earlier-admin-forgets-replaced-login

**Found by.** A tester, a model, whose part was revocation, logins and the recovery kit.

**How it showed.** `done` is false. A login is replaced and not cancelled. An admin of the last release then changes the keys,
here for a role. When the first login comes to list, a revocation on an upgraded device says `done`, and the lost laptop's login
lists the store.

**Cause.** A dormant credential is kept only in the newest epoch, under an id that is no store's. The last release's `carry` does
not pass over it, but drops it, since it keeps only those of known stores. It lists none for its own `store credential` either.

**Fix.** A device remembers each dormant credential that another admin's epoch leaves out or replaces unlisted. It tries those,
and its own next epoch lists them again.

**Cost.** A credential that another admin saw refused is tried once more. An admin that joins after the loss cannot know of it.

**Tests.** The case `earlier-admin-forgets-replaced-login`.
