# A closed database was blamed on the disk

**Found by.** The testers of revocation and of a newsroom's day, both models.

**How it showed.** A `sync` beside `attach`, or as its device was revoked, exited 1 with "The local disk failed" and
advised `forget --force`.

**Cause.** A database that had been closed answered with an ordinary disk error.

**Fix.** It keeps the reason, which becomes `Closed` or `Revoked` in the one conversion that every caller passes.

**Cost.** None.

**Tests.** The cases `revoked-sync-blames-the-disk` and `sync-beside-attach-blames-the-disk`.
