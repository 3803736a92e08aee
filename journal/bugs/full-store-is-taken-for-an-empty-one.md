# A full store is taken for an empty one

**Found by.** A tester, a model, in a drawn run. No release has the bug.

**How it showed.** A store was full during one revocation. A new admin then found it empty, and no later revocation was `done` without `store restored`.

**Cause.** The move deleted the old markers, although the store had refused the new one. Only an admin with a count there could know it after that.

**First fix.** The admin that finished noted that its count was the sole sign, and ended another's suspicion if it found that one's tag beside it. That failed if it had no count there, never ran again, or had seen any store go back since.

Telling the others that the store has no marker was rejected. They would believe its mount point, and a full disk is one that gets swapped.

**Fix.** Every store gets its [keepsake](../places.md) with its first marker, or else at an admin's first look. The move also puts the marker again once the old ones have gone.

**Cost.** A put and three gets for each store and admin, and the gets again after a restore.

**What stays.** A store that an earlier release added, and that has taken no put since the update, has no sign. It needs `store restored`, which the wait names.

**Tests.** The case of this name, and `full-store-is-taken-for-an-empty-one-by-an-admin-with-no-count`. Each failed before its fix.
