# A removed store makes an admin's `sync` wait for its turn

**Found by.** A tester, a model.

**How it showed.** Long after a `store remove`, one of twenty admins could not finish `sync --timeout 30s` while the last sponsor was shut.

**Cause.** Any former home made the closing of an older epoch urgent, however long it had been cleared. So `sync` waited for its turn to take that over.

**Fix.** It is urgent only while that store can still be cleared, or some device has a pickup there (`has_homes_to_leave` in revocation/vacate.rs).

**Cost.** An admin opens its devices' tickets to find out.

**Tests.** The case of this name, which failed before the fix.
