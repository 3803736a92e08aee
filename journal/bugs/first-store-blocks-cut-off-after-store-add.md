# first-store-blocks-cut-off-after-store-add

**Found by.** The tester of the core, a model.

**How it showed.** A space that began on one store cannot cut a device off while that store is out, though it has three
homes now. The space is made on one store, a laptop joins, and two stores are added. Every device syncs. The first store
then goes down, and saves go on. But the laptop's first pickup, which is kept for the sake of backups, lies on that
store alone, and the cut-off waits for every pickup.

**Cause.** cut_off.rs destroy_pickups needs a quorum of every ticket's own homes; the old one-store pickup is kept
(entry/pickup.rs).

**Fix.** It is open. No fix has been tried.

**Tests.** In `tests/cases`: `first-store-blocks-cut-off-after-store-add`, which is expected to fail.
