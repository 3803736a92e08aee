# upgrade-locks-out-earlier-backups

**Found by.** The tester of stores, backups and upgrades, a model, by reading the code of forwards.

**How it showed.** The only admin added a store with the second release, upgraded, and synced. Its backup from before the new store, which
opened until then, said that the stores no longer hold its keys.

**Cause.** `retire_outgrown_pickups` destroys every pickup on other stores, whether or not a forward leads on from it. The
released programs leave none. It came with forwards.

**Fix.** A disk notes the pickups that it makes or moves from, and destroys only those as outgrown. Any other stays for as
long as enough of its stores are in use to open it.

**Cost.** One row in the database for each pickup. A pickup that a released program left behind still
[holds a cut-off up](first-store-of-upgraded-space-blocks-cut-off.md) while its stores are out, as it did then.

**Tests.** The case of this name, which failed before the fix.
