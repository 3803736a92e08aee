# A tight store that went back in mid-recall stayed full

**Found by.** A tester, a model, as a lead. A developer, a model, showed it on the real programs.

**How it showed.** A sole store was two thirds full, and went back to a backup from the first round of a recall. `moved` never came, and colleagues could not save.

**Cause.** The restore made the lender change the keys. The first round's copies then lay in an epoch that was no longer the newest, and took all the room. The recall wanted a third copy of each before it deleted any.

**Fix.** If the stores have no room for a blob's new copy, an intact one at a place that is not being given up serves. Its missing pieces are put later.

**Cost.** One more read of such a blob.

**Tests.** `tests/cases/restores/tight-store-goes-back-in-mid-recall.py`.
