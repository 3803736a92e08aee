# A full store is taken for an empty one

**Found by.** A tester, a model, in a drawn run. No release has the bug.

**How it showed.** A store was full during one revocation. A new admin then found it empty, and no later revocation was `done` without `store restored`.

**Cause.** The move deleted the old markers, although the store had refused the new one. Only an admin with a count there could know it after that.

**Fix.** The move puts the marker again once the old ones have left room. If that fails too, the admin that finished notes that its count is the sole sign. Whoever suspects the store leaves a tag
for each other admin, named by their pair secret and that suspicion. The first admin ends the suspicion if it finds that tag beside its count, and sweeps the store (places/full_stores.rs).

Telling the others that the store has no marker was rejected. They would believe its mount point, and a full disk is one that gets swapped.

**Cost.** One more put for each admin in a blank place.

**Still open.** It needs `store restored` if the admin that finished had no count there, never runs again, or has seen any store go back since. That wait names its way on.

**Tests.** The case of this name, which failed before the fix. `full-store-is-taken-for-an-empty-one-by-an-admin-with-no-count` is expected to fail.
