# second-admin-never-hears-that-a-store-is-destroyed

**Found by.** The tester of operators' commands, a model. Release 0.3.0 has it too.

**How it showed.** One of three stores was wiped, and an admin refilled it. A second admin first synced after another store had died. It got no
more saves and its own reached nobody, even after the first admin's `store destroyed`.

**Cause.** Only an admin can put its own count back. So the second found its count gone, and did not believe that store's "not found" until it had
refilled it too. With another home out, no look for grants could show that nothing follows. A look that fails adopts nothing, so the admin threw away the
grant that told of the destroyed store.

**Fix.** If a look fails on a device that doubts a store, it walks the grants once more, believing that store as a writer does. It adopts the commits that it
finds, and gains no lease by that walk. The next look no longer needs the destroyed store.

**Cost.** While a store is doubted, each look that fails is made twice.

**Left open.** If the other store is only out, that admin waits until it is back or declared destroyed. It cannot tell a store that was refilled from one that has gone
back again since, and lacks new keys that only the store which is out has too. A remark that a refill is over would not date the lost count either.
Grants of format 1 are followed by other code, which is unchanged. The tester's script passes on spaces founded by each earlier release, once every device is updated.

**Tests.** The case of this name, and `an_admin_that_doubts_a_refilled_store_hears_that_another_is_destroyed` in `crates/sim/tests/sim/traced.rs`. Both failed before
the fix. `limit_an_admin_that_doubts_a_refilled_store_waits_for_one_that_is_out` pins the wait.
