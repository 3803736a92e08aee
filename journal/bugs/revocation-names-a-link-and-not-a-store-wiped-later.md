# revocation-names-a-link-and-not-a-store-wiped-later

**Found by.** The simulator: `faults --lenders` 4002000521 at `cf04aa18`. A model traced it.

**How it showed.** A store was wiped after a revocation's move, and before a link of the lost device had ended. The revocation waited for that link for ever, and
did not say that `store restored` would end the wait.

**Cause.** No link ends on a store that was found empty. But a revocation named such a store only if the suspicion listed an epoch that its device had held.

**Fix.** While a link that the device could know has yet to end, the revocation names any store that was found empty.

**Cost.** It may name an empty store that the link does not use. The stage is the same.

**Tests.** The case of this name, and `a_revocation_names_a_store_that_was_wiped_after_its_move_if_a_link_waits_for_that` in `crates/sim/tests/sim/traced.rs`. Both failed before the fix.
