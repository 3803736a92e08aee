# restored-admin-takes-itself-for-a-copy

**Found by.** The tester of the operator's tools, a model, by restoring the admin together with the store that its computer hosts.

**How it showed.** A space has two stores and three devices. After a backup of the only admin's home and the first store, the admin removes that store, and
a colleague follows. Both backups are restored, and the admin saves a file. In three runs of four its `sync` exited 1 with "A copy of this device's disk is in use elsewhere",
though no copy ran, and went on doing so. It is told to get an invite, which needs an admin. Restoring only the home, or only the store, passed in one run each.

**Cause.** Not traced.

**Fix.** Open.

**Tests.** None, since it does not show every time.
