# stopped-recovery-forgets-the-copies-it-deleted

**Found by.** A tester of recent fixes, a model.

**How it showed.** A recovery on full stores was killed after its first deletions. After a second one and two syncs, `check`
found bad copies, of which `status` said nothing.

**Cause.** By reading: engine/entry/room.rs `delete_if_surplus` notes each shortfall only in the database of that attempt, which
a later one does not take over. It is new with making room for the kit.

**Fix.** None yet.

**Tests.** In `tests/cases`: `stopped-recovery-forgets-the-copies-it-deleted`.
