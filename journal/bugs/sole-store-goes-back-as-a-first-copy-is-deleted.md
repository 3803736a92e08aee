# A sole store went back as a first copy was deleted

**Found by.** An admission in the project's own records, shown on the real programs by a developer, a model.

**How it showed.** An admin that is no lender deleted a vaulted photo's first copy, and the only store went back to before the vaulting. The photo was lost if that admin was killed just then, or if the restore came a moment earlier and the lender's records were put back.

**Cause.** [Each blob had its own token](move-deletes-a-vaulted-files-restored-copy.md), known only in memory. A token that was put after a restore showed nothing, so one restore in a long move endangered every blob that came after it.

**Fix.** A device puts one token for the whole move as it takes that up, before it waits for the lender's word, and keeps the name in its database. Every first copy in its escrow is judged by that token, in a later run too.

**Cost.** One put for each move in place of one for each blob. After a restore, all first copies that the device handles in that move become common, and are vaulted again.

Three gaps are left. The restore can come between the lender's look and the token, with the commit put back by an admin. Full homes take no token. A sole store for content only has none.
A token from the lender would close the first, but release 0.3.0 would neither put nor delete it. That was judged by reading.

**Tests.** `tests/cases/sole-store-goes-back-as-a-first-copy-is-deleted.py`.
