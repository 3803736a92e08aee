# first-store-blocks-travel-after-store-add

**Found by.** The tester of stores, backups and upgrades, a model, by reading the code of forwards.

**How it showed.** With the first of three home stores out, `travel` exited 75 and left the folder. With either other out it succeeded.

**Cause.** `hindrance_to_leaving` and `destroy_earlier_pickups` ask for a quorum of every ticket that the device has had, also of
those that it has destroyed and retired. A cut-off leaves those out. `passphrase` goes through the same deletions.

**Fix.** Only pickups that are not retired need their stores. The shares of the others are still deleted where a store answers.

**Cost.** None.

**Tests.** The case of this name, which failed before the fix.
