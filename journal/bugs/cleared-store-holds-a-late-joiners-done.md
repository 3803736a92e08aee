# cleared-store-holds-a-late-joiners-done

**Found by.** The tester of the operator's tools, a model, by reading revocation/vacate.rs.

**How it showed.** `store remove` cleared a home store, and said that it could be switched off. A device joined with an invite from before, every device
synced, and the store went off. That device's revocation stayed at `cut off`, and only `store destroyed` could end the wait.

**Cause.** `need_stores_of_late_joiner` counts the homes of a device's first pickup for good, even once that pickup is retired, and no admin clears a store a
second time. `store remove` does not look at open invites before it says that nothing waits.

**Fix.** Once a late joiner has retired its first pickup, each admin deletes that share from the cleared store, sees it gone, and notes that in its own
database. Its cut-offs then do without the store. `store remove` says that unused invites still name the store.

**Cost.** One new local table, and no change of format. While such a store is off and not cleared of that share, an admin's sync asks it once.

**Still open.** The wait remains if the store goes off before the joiner and then the revoking admin have synced, as in
[a home that is off before it is cleared](home-that-is-off-before-it-is-cleared-holds-done.md).

**Tests.** The case of this name, which failed before the fix.
