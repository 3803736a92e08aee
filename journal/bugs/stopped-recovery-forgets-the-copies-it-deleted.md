# stopped-recovery-forgets-the-copies-it-deleted

**Found by.** A tester of recent fixes, a model.

**How it showed.** A recovery on full stores was killed after its first deletions. After a second one and two syncs, `check`
found bad copies, of which `status` said nothing.

**Cause.** By reading: engine/entry/room.rs `delete_if_surplus` notes each shortfall only in the database of that attempt, which
a later one does not take over. It is new with making room for the kit.

**Fix.** Every recovery gives blobs up in one order, so the stores themselves show what an earlier one did, even on another computer. Each
recovery asks each home for the first blobs of that order, notes those that are missing, and stops once eight in a row are there.

**Cost.** Up to eight more gets from each of three or more homes, beside the drain that a recovery waits for anyway. A home that is out during
the later recovery is not asked, and its gaps are left to the admins' samples and to `check --repair`.

**Tests.** In `tests/cases`: `stopped-recovery-forgets-the-copies-it-deleted`.
