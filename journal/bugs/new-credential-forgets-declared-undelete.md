# new-credential-forgets-declared-undelete

**Found by.** The tester who tried to break the fixes for revocation, logins and refills, a model.

**How it showed.** `store credential` drops an `undelete=yes` that `store add` declared, unless the store is WebDAV.
`done` then waits for nothing. The admin declares that the server keeps snapshots which its tokens can reach, and later
replaces the token as a matter of routine. The space now says that the store cannot undelete, and nothing says that this
has changed. A revocation is `done` while the laptop's token works.

**Cause.** cli/store/credentials.rs keeps a declared undelete only for webdav+.

**Fix.** It is open. No fix has been tried.

**Tests.** In `tests/cases`: `new-credential-forgets-declared-undelete`, which is expected to fail.
