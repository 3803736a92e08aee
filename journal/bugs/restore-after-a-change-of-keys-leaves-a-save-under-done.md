# A restore just after a change of keys leaves a save under `done`

**Found by.** A tester, a model, who restored the stores at each of several requests of a revocation, to show [the simulator's find](restore-after-a-change-of-keys-strands-a-device.md) on the real program. Release 0.3.0 has it too.

**How it showed.** Every store, of one or of three, went back between the new keys' grants and the second put of their commit. `revoke` said `done`. A running colleague saved a moment later, and the lost
device's live keys opened that file and the older ones. The admin's `sync` left that so, and `status` still said `done`. A colleague that had been off put back only its log. `store restored` removed it all.

**Cause.** The grants are lost, as in that find. A device that saw its epoch's marker within a drain's time does not look again. It takes the emptied epoch for a restored store, refills it, and saves there.

**Fix.** [The same](restore-after-a-change-of-keys-strands-a-device.md): the move asks for the grants before it ends.

**Tests.** The case `restore-after-a-change-of-keys-leaves-a-save-under-done`.
