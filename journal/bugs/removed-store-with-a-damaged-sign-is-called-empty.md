# removed-store-with-a-damaged-sign-is-called-empty

**Found by.** The simulator: `faults` 4101001063, which fails at `cf04aa18` too. A model read the narration, and wrote a script with the same faults.

**How it showed.** A store was removed, and then damaged some of what was left on it. The kit's device revoked the admin, and stayed at `cut off`.
It said that the store was found empty, as if its disk were not mounted. The store was neither.

**Cause.** A removed store is known by a sign, and `serves_intact` takes a damaged sign for an absent one.

**Fix.** On a removed store, which nothing mends, any bytes under the keepsake's name count. A server that answers every name, or a proxy's error page, must not pass. So a random name has to be absent, and the bytes have to be the same before and after.

**Tests.** `a_removed_store_whose_sign_is_damaged_holds_up_no_recovery` in `crates/sim/tests/sim/traced.rs`, which failed before the fix.
