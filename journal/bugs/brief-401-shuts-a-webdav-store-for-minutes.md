# Twenty seconds of 401 shut a WebDAV store for five minutes

**Found by.** The tester of the connectors, a model.

**How it showed.** With the store back, no save arrived and `revoke` stayed pending.

**Cause.** Every WebDAV password got the pauses that Nextcloud's lock-out needs.

**Fix.** On other servers, a password that has worked in this run is tried every 10 to 60 s for five minutes.

**Cost.** A cancelled password costs ten failed logins in those minutes.

**Not covered.** Nextcloud keeps the long pauses, until Cranny is started again.

**Tests.** The case `brief-401-shuts-a-webdav-store-for-minutes`.
