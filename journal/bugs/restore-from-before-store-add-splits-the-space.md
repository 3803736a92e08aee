# restore-from-before-store-add-splits-the-space

**Found by.** The tester of the operator's tools, a model, by restoring the admin together with the store that its computer hosts.

**How it showed.** A space grew from one store to two or three. The only admin and the first store then went back to a backup from before that. She and a
colleague exchanged nothing from then on, and both said `SAFE`. After `check --repair` and `run` on both he got her files, but his reached neither her nor the kit.

**Cause.** The colleague's epoch still shows its marker on the added stores, so he does not take it for forgotten (logs/forgotten.rs),
and tells nobody. The admin knows only the first store, where no grant leads on.

**Fix.** A device asks each store that was once the only home for the newest marker. If that is still missing after S, it reports to the admins on that store too,
and rings the earlier bells. An admin does the same before a refill puts the marker back.

**Cost.** In a space that has grown from one store, one more get at each `sync`, and every five minutes of `run`.

**Tests.** The case of this name.
