# nextcloud-url-shows-password

**Found by.** The tester of the connectors, a model.

**How it showed.** A password with a slash, before a Nextcloud path with a mail address, was printed and sent to the
wrong host.

**Cause.** Only the last `@` of the path was examined.

**Fix.** Each is.

**Cost.** None.

**Tests.** In `tests/cases`: `nextcloud-url-shows-password`.
