# A marker that lands just after every store has gone back outlasts `done`

**Found by.** The simulator's checker, in a script of `races/forgotten_revocations.rs`.

**How it showed.** An admin changes the keys, and her put of the new epoch's marker is on its way as every store goes back to a backup from before that change. She is then lost.
The recovery kit lets in a new admin, which revokes her and says `done`. Her keys can still fetch the marker, which is empty. A log entry that was on its way would stay too.

**Cause.** The name derives from the new epoch's key. The backups have no grant of that key, and no running device has it.

**Why no admin can find it.** Take two histories that differ only in whether that put landed. The stores cannot list, and the name is random to every device that is running.
So the new admin gets the same answers in both, and either says `done` in both or in neither.

**Options,** all on paper.

| option | why not |
|---|---|
| Put the marker before the grants, or record its name first. | The restore erases whatever was acknowledged before it. Some put is always the last. |
| Have `done` wait for every device after a recovery. | The lost admin may be the only one that ever had the key, and one device that never returns would hold `done` for good. |
| Derive each epoch's key from a secret that the issuer shares with the kit. | Only the kit could use that, the key would lose its post-quantum protection, and it needs a new format. |

**Fix.** None. The first device that has the key tells the admins, and they then delete the marker. The simulator excuses only a record whose put was on its way as every store went back.

**Test.** `limit_a_marker_that_lands_after_the_stores_forgot_its_epoch_stays_until_a_device_tells` holds the put, and asserts that the marker outlasts `done` and then goes.
It used to wait a second before the restore, so that no other put was on its way. Without that wait it has the same outcome in 12 seeds of 12.
