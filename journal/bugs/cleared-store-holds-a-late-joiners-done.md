# cleared-store-holds-a-late-joiners-done

**Found by.** The tester of the operator's tools, a model, by reading revocation/vacate.rs.

**How it showed.** `store remove` cleared a home store, and said that it could be switched off. A device joined with an invite from before, every device
synced, and the store went off. That device's revocation stayed at `cut off`, and only `store destroyed` could end the wait.

**Cause.** `need_stores_of_late_joiner` counts the homes of a device's first pickup for good, even once that pickup is retired, and no admin clears a store a
second time. `store remove` does not look at open invites before it says that nothing waits.

**Fix.** Open.

**Tests.** The case of this name.
