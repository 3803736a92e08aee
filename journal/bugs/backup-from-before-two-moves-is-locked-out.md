# backup-from-before-two-moves-is-locked-out

**Found by.** A sweep of the simulator (`faults` 20270193 at adb169d).

**How it showed.** A device moved its pickup on the same store, and again when a store was added. A backup from before
both no longer opened.

**Cause.** Only the second move left a [forward](../forwards.md), and both old pickups were then destroyed as outgrown.

**Fix.** Every move leaves a forward, except the one for a passphrase.

**Cost.** One put on each home for each move.

**Tests.** `restores::a_backup_opens_after_a_move_on_the_same_stores_and_then_one_to_others` in the simulator.
