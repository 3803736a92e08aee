# A save during a waiting removal lies only on a mount point

**Found by.** A tester, a model.

**How it showed.** An admin removes one of two stores while the other is out. That one comes back without its disk, and the removal waits. A writer saves a file and evicts it.
Once the disk is mounted, no store has the file. A device that keeps its copy saves it again.

**Cause.** [The rule on a removal's heirs](store-remove-moves-everything-onto-a-mount-point.md) holds back the closing and the move, but not the change of keys. The new epoch has only
the store that stays, so saves go there alone. It was lost before that rule too.

**Fix.** A remembered removal looks at the stores that stay just before its ballot (`look_at_planned_heirs`), and does not go on if none answers. While the rule on heirs holds it back, it is
left out of every new epoch (`store_changes_ready`). So a revocation still changes the keys, with both stores, and saves go to both.

**Cost.** While a removal is remembered, a silent store that is to stay delays a change of keys by one read lease and S.

**Not covered.** A disk that goes away after that look. The store that stays is then a sole store that goes back.

**Tests.** The case of this name, which failed before the fix.
