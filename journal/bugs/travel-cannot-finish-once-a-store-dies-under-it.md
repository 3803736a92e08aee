# `travel` cannot finish once a store dies under it

**Found by.** The simulator. A model wrote the case.

**How it showed.** One of two stores died for good during the last deletions of `travel`. An admin declared it destroyed, and a second `travel` still exited 75.

**Cause.** Either share opens the pickup, so both must go. Once one has, the device has no keys with which to read the admin's word.

**Still open.** No order of deletions helps: the last share can always be the one whose store dies, and a store that is dead answers as one that is out. So someone has to say
so. An admin's word under the ticket's name would do, with the admins' public keys kept beside the anchor. That was not built, since `travel` already names a way on that
needs the same admin: `--offline`, and a revocation.

**Tests.** The case of this name, which is expected to fail, and tries that way on.
