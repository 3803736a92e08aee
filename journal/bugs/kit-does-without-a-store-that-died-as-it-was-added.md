# The kit could not do without a store that died as it was added

**Found by.** The model that fixed [the same for an admin](dead-new-store-stops-the-space.md), as what that fix left.

**How it showed.** `recover` asked whether the store was gone for good, was told so, and asked again, without end.

**Cause.** The answer was applied to the signpost's stores and those of the newest committed epoch. The dead store was in neither: only a grant's offer named it.

**Fix.** The answer holds for the store at that URL, whatever describes it. The kit's own epoch then declares it destroyed.

**Cost.** None known.

**Tests.** The case of this name, which failed before the fix.
