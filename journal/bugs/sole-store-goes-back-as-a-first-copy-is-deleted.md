# A sole store went back as a first copy was deleted

**Found by.** An admission in the project's own records, shown on the real programs by a developer, a model.

**How it showed.** An admin that is no lender deleted a vaulted photo's first copy, and the only store went back to before the vaulting. The photo was lost if that admin was killed just then, or if the restore came a moment earlier and the lender's records were put back.

**Cause.** [Each blob had its own token](move-deletes-a-vaulted-files-restored-copy.md), known only in memory. A token that was put after a restore showed nothing, so one restore in a long move endangered every blob that came after it.

**Fix.** A device puts one token for the whole move as it takes that up, before it waits for the lender's word, and keeps the name in its database. Every first copy in its escrow is judged by that token, in a later run too.

**Cost.** One put for each move in place of one for each blob. After a restore, all first copies that the device handles in that move become common, and are vaulted again.

That left three gaps, each of which lost the photo on the real program.

| gap | fix |
|---|---|
| The restore comes between the lender's look and the token, and an admin puts the commit back. | S after the token, the device asks for the new keys' marker. That was put before the lender's look, and nobody puts it back until the deletions are over. |
| Full homes take no token. | With no token, it asks for that marker before the deletion, and as it lets the blob go. An admin lets go of its own before it puts a marker back. To keep every such blob would leave a full store no room to gain. |
| A sole store for content only has none. | It gets the token too, and is asked for the marker. |

That costs S in a move that deletes first copies, or the bound of that store for content only. A store that has missed its marker makes those copies common again. A kill during the wait leaves one byte in the stores.

By reading, one gap is left. The store takes no token, goes back during a deletion, and is given its marker by another admin before the mover has let go. Several stores for content only get no token either, and would all have to go back.

**Tests.** The cases `sole-store-goes-back-as-a-first-copy-is-deleted`, `sole-store-goes-back-with-no-token-as-a-first-copy-is-deleted` and `drive-goes-back-as-a-first-copy-is-deleted`.
