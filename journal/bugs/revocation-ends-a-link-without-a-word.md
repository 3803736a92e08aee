# A revocation ends a link without a word

**Found by.** A trial as a newsroom's technology lead, by a model.

**How it showed.** After a journey she revoked her old entry, as the guide says. Her lawyer's link stopped, and nothing said so.

**Cause.** A link ends because a device that could know it is revoked. That is derived, and afterwards looks like any other ended link.

**Options.** `role` compares the links before and after. For `revoke` that misses a request that was carried out later, or by a card, and it never reaches the sharer, who is often someone else.

**Fix.** The keeper that ends a link which nobody asked to end says so in a remark, with the revoked devices that knew it. `revoke` names those and the ones that are about to end.
`status` and the page's Links name them on each keeper for a week, or until the path is shared again.

**Tests.** The case of this name, and "a revocation names the links that it ends" in `crates/page/tests`. Both failed before the fix.
