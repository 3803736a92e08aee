# unshare-says-done-on-a-store-that-undeletes

**Found by.** The tester of cards and links, a model.

**How it showed.** After `done`, the link's holder undeleted its objects with the link's credential.

**Cause.** Ending a link never asked whether deletions were final.

**Fix.** `is_end_final` tries the credentials that the link can have held, and none. If one undeletes, the copy is purged, or the link stays pending and names
the step. The last such credential is noted, so a successor that also undeletes holds nothing up. The first version failed the keeper's duty, which would have
held up every `sync`.

**Cost.** A few requests for each ended link, and one local table.

**Tests.** The case of this name and `unshare-ends-once-the-links-credential-is-cancelled`, which failed before the fix.
