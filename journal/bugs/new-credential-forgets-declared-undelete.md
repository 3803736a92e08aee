# new-credential-forgets-declared-undelete

**Found by.** The tester who tried to break the fixes for revocation, logins and refills, a model.

**How it showed.** `store credential` drops an `undelete=yes` that `store add` declared, unless the store is WebDAV.
`done` then waits for nothing. The admin declares that the server keeps snapshots which its tokens can reach, and later
replaces the token as a matter of routine. The space now says that the store cannot undelete, and nothing says that this
has changed. A revocation is `done` while the laptop's token works.

**Cause.** One flag held both what a probe had found of a credential and what an admin had declared of the server. A new credential
reset it, and so did another admin's change while the declaration waited.

**Fix.** The declaration is also a [note](../credentials.md#notes-in-the-logs) in the admin's log, which nothing takes back. `store credential` keeps the flag
for such a store, and a revocation puts it back if it has lapsed. Keeping the flag always would have left no way from a
wide key to a narrow one.

**Cost.** After a lapse, `store list` lacks the flag until the next revocation or `store credential`.

**Tests.** In `tests/cases`: `new-credential-forgets-declared-undelete` and `waiting-undelete-lapses`.
