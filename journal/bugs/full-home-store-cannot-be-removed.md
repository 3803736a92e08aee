# A full home store could not be removed

**Found by.** The tester of the stores, a model.

**How it showed.** `store remove` exited 75 for ever, and no later revocation was `done`.

**Cause.** A drain first puts the grants and letters on every home store, and `done` needs the notice there. The store
that was being left refused them, and only the move after the drain would have given it room.

**Fix.** A full store that the space is leaving does without those, if the other homes make a quorum.

Two other ways were rejected. Deleting its blobs first gives no room where other data fills the disk. Deleting its
shares, so that sleepers discount it, can lock out a device that has lost another share.

**Cost.** Until it is switched off, that store counts as one that is out. If one of the other two is then restored from
an older backup, a sleeper can miss the new keys until that store is repaired. With one or two homes there is no quorum
without the full one, so it needs some room before it can be removed.

**Tests.** The cases `full-home-store-cannot-be-removed` and `full-home-store-blocks-done-after-removal`.
