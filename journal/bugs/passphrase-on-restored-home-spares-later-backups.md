# passphrase-on-restored-home-spares-later-backups

**Found by.** The tester of stores, backups and upgrades, a model, by reading the code of forwards.

**How it showed.** A home was restored from a backup older than a change of stores, and `passphrase` exited 0 there. A later
backup, with no passphrase, then fetched a file that was saved afterwards.

**Cause.** `retire_pickups` moves the pickup only if the present ticket is the one that the device file held when the
passphrase was set. It takes any other for one that no earlier disk has seen. But opening the space follows a forward, to a
ticket that later backups hold. It came with forwards.

**Fix.** A new passphrase always moves the pickup, and the device file notes once it has. Nothing is concluded from the
ticket any more.

**Cost.** One more move if the pickup had moved since the passphrase was set.

**Tests.** The case of this name, which failed before the fix.
