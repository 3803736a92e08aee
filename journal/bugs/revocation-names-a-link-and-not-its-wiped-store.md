# A revocation names a link, and not the wiped store that holds it up

**Found by.** An ordinary drawn run, `cranny-lab sim --seeds 198` at 0361ae78, which a model traced.

**How it showed.** One store of three was wiped, and a device that had shared a link was revoked. The revocation stayed at `cut off` for good, waiting for "the links that the device could know to end".

**Cause.** A link ends only once its stores are known to be the right places, which here takes `store restored`. The verdict named such a store only when no other work was left, and the link was
other work. So the one step that would end the wait was never shown.

**Fix.** While a store is blank, `Evidence::judge` names that in place of the links. The stage is the same either way.

**Cost.** None.

**Tests.** `a_revocation_that_waits_for_a_link_on_a_wiped_store_names_the_store`, in `crates/sim/tests/sim/traced.rs`, and the case of this name, which failed before the fix.
