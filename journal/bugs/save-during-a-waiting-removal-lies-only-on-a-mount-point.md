# A save during a waiting removal lies only on a mount point

**Found by.** A tester, a model.

**How it showed.** An admin removes one of two stores while the other is out. That one comes back without its disk, and the removal waits. A writer saves a file and evicts it.
Once the disk is mounted, no store has the file. A device that keeps its copy saves it again.

**Cause.** [The rule on a removal's heirs](store-remove-moves-everything-onto-a-mount-point.md) holds back the closing and the move, but not the change of keys. The new epoch has only
the store that stays, so saves go there alone. It was lost before that rule too.

**Fix.** None, and none was tried. A remembered removal could look at its heirs before it changes the keys, as the command does. It must not hold up a revocation's change of keys.

**Tests.** The open case of this name.
