# removed-store-with-a-damaged-sign-is-called-empty

**Found by.** The simulator: `faults` 4101001063, which fails at `cf04aa18` too. A model read the narration, and wrote a script with the same faults.

**How it showed.** A store was removed, and then damaged some of what was left on it. The kit's device revoked the admin, and stayed at `cut off`.
It said that the store was found empty, as if its disk were not mounted. The store was neither.

**Cause.** A removed store is known by a sign, and `serves_intact` takes a damaged sign for an absent one.

**Fix.** None, and none was tried. `cranny store restored`, which the message names, ends the wait. Any bytes at a sign's secret name might do for a sign,
but a server that answers every name would then pass too.

**Tests.** `limit_a_removed_store_whose_sign_is_damaged_is_called_empty` in `crates/sim/tests/sim/traced.rs`. The two after it show the way on, and the same story with no damage.
