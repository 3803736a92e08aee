# share-denies-a-file-that-was-just-written

**Found by.** A tester, a model, while setting another story up.

**How it showed.** Beside `run`, `share` said that the space had no such file, of a recording that had just been written.

**Cause.** By reading: `run` begins to upload the file while it grows. That upload fails after `share` has excused all waits, so the file must hold still for a
second, and the pass ends without it. `status` showed it queued. `sync` makes a second pass for this, and `sync_within` did not.

**Fix.** `sync_within` makes that pass too. A file that is still unsaved is called so.

**Cost.** None.

**Tests.** The case of this name, which failed before the fix.
