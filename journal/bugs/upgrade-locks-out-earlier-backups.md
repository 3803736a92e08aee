# upgrade-locks-out-earlier-backups

**Found by.** The tester of stores, backups and upgrades, a model, by reading the code of forwards.

**How it showed.** The only admin added a store with the second release, upgraded, and synced. Its backup from before the new store, which
opened until then, said that the stores no longer hold its keys.

**Cause.** `retire_outgrown_pickups` destroys every pickup on other stores, whether or not a forward leads on from it. The
released programs leave none. It came with forwards.

**Fix.** None yet.

**Cost.** None yet.

**Tests.** The case `upgrade-locks-out-earlier-backups`, which is expected to fail.
