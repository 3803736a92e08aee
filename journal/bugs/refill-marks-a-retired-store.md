# refill-marks-a-retired-store

**Found by.** A sweep of the simulator (`faults` 20270726 at adb169d).

**How it showed.** After `done`, a revoked admin's keys still opened its epoch's marker on a retired store. A marker is
empty.

**Cause.** The store was wiped and then retired. Its refill had begun, and ended by putting the marker of the next
epoch, which does not use that store. A revocation deletes markers only from an epoch's own stores.

**Fix.** `put_marker` puts none on any other store, and a refill looks again after it has waited for the closing.

**Cost.** None.

**Tests.** `shortfalls::a_store_that_is_retired_as_its_refill_begins_gets_no_marker_of_the_next_epoch` in the simulator.
