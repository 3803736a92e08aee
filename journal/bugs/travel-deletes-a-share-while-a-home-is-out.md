# `travel` deletes a share while a home is out, and cannot finish

**Found by.** The simulator: `faults` 7301001929. A model traced it by the traveller's errors and requests.

**How it showed.** One of three homes was dead. A second was out for 23 s, from just before the farewells. The device never finished leaving, although two homes then answered.

**Cause.** With too few farewells it deleted its shares all the same, which is meant for stores that take no put. One share went. It could then neither open the space nor go on without it.

**Fix.** If the farewells fail, it looks again whether enough homes answer, and otherwise leaves the pickup whole for the next try.
A home that refuses the farewell, answers that look and then goes out still has the old effect.

**Tests.** `a_traveller_finishes_beside_a_dead_home_although_another_is_out_for_its_farewell`.
