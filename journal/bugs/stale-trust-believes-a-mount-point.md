# An admin's stale trust believes a mount point

**Found by.** A tester, a model, by following who clears `Places::vouched`.

**How it showed.** An admin's `store add` was interrupted, and another admin added the store. Later that disk was not mounted. The first admin said `done`, and live keys read every document once the disk
was back. On a drive for content only it saved a film into the empty folder, and lost it. An admin that had finished a move beside a full store said `done` likewise.

**Cause.** An admin notes on disk that a store has reason to show nothing. Only its own next look took that back, however long others had used the store by then.

**Fix.** Each reason now ends with its cause.

| why it was trusted | when that ends |
|---|---|
| this admin wished to add it | another admin adds it, or the wish is dropped (state/wishes.rs) |
| it missed its first marker | any admin says that it has one (`has_stale_trust`) |
| its user said that it was wiped | with the run, if another admin has ever said that it went back |
| a move left it with no sign, or a thief has erased the markers | with the run |

**Cost.** An interrupted `store restored` may have to be run again. An admin with no count on a store that still takes no marker suspects it at its next run, and [may need `store restored`](full-store-is-taken-for-an-empty-one.md).

**Two more.** The user's word outlasted a refill by an admin with no count, which tells of a suspicion and of no restore. That now ends it too. And the word for a removed store never ended, since only the newest marker took it back:
a later `cut off` believed that store's mount point. It now ends once the store has a keepsake.

**What stays.** The trust stays on disk for a removed store that takes no put, and for a drive that has been too full for a keepsake since the update. A running admin trusts until its next look.

**Tests.** `interrupted-store-add-lets-a-mount-point-give-done`, `interrupted-store-add-saves-onto-a-drives-mount-point`, `full-store-lets-a-mount-point-give-done`, `interrupted-store-restored-lets-a-mount-point-give-done`,
`interrupted-store-restored-trusts-what-a-new-admin-has-refilled` and `store-restored-of-a-removed-store-lets-a-mount-point-cut-off`. Each failed before its fix.
