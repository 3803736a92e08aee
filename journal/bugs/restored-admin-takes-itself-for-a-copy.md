# restored-admin-takes-itself-for-a-copy

**Found by.** The tester of the operator's tools, a model, by restoring the admin together with the store that its computer hosts.

**How it showed.** A space has two stores and three devices. After a backup of the only admin's home and the first store, the admin removes that store, and
a colleague follows. Both backups are restored, and the admin saves a file. In three runs of four its `sync` exited 1 with "A copy of this device's disk is in use elsewhere",
though no copy ran, and went on doing so. It is told to get an invite, which needs an admin. Restoring only the home, or only the store, passed in one run each.

**Cause.** Of two homes a read asks one. The restored one had no later grant, so the admin settled where its log ends under the old keys. A later look asked
the other store, and the manifests that it had forgotten under the new keys passed for a running copy's.

**Fix.** Before its first write of a run, an admin with two homes asks each for its own next grant (`follow_own_grant`). It can learn of that epoch later all the same:
because the second store was out as she began to remove it, or because a thief had erased the commit. So a manifest shows no running copy if it is dated before this run read its log, and lies in an epoch that
was unknown then. Of two running copies, the one whose clock is behind still sees the other's later manifests, and stops. Only the thief's way has a script.

**Cost.** Two gets at each start of such an admin, which [waits for both](restored-admin-misses-a-commit-on-the-other-store.md).

**Tests.** The case of this name, and `a_restored_admin_does_not_take_itself_for_a_copy_in_an_epoch_whose_commit_a_thief_erased` in the simulator.
