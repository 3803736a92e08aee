# A closed mount's changes were counted as none

**Found by.** The tester of the mount, a model.

**How it showed.** `status` said that no change was waiting, and `queued` was 0.

**Cause.** A space that could not open counted only its folder.

**Fix.** The count is unknown while the spool is marked as unsaved, since counting needs the keys.

**Cost.** None.

**Tests.** [`closed-mounts-changes-are-counted-as-none`](../../tests/cases/mount/closed-mounts-changes-are-counted-as-none.py).
