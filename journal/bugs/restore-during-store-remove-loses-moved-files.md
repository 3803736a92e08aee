# restore-during-store-remove-loses-moved-files

**Found by.** The author of the fix for `restore-during-a-move-deletes-only-copies` named the gap. The tester of that fix, a model, showed it.

**How it showed.** Of two stores, the one that was to stay went back to a backup from before eight files were saved, while `store remove` ran. Six or more were then in
neither store. The device stopped, as the backup lacked its new pickup. A backup that has the files' old copies loses none of them.

**Cause.** The move in revocation/pieces.rs deleted each old copy from the store that leaves as soon as the new one was put. So for the whole of a move, which can
take hours, a growing part of the space had one copy. The guess that no lease is checked before such a deletion was wrong.

**Fix, in part.** If one store stays, the helpers delete only there. Once every piece is moved, the job's admin empties the others (revocation/pieces/sole.rs).
It asks for each blob's new copy just before, and moves again what is gone. Its [pickup waits](restore-during-store-remove-ends-the-space.md) too.

With that alone, three of ten runs left a gap in the admin's log, and the kit got no files. Most likely `examine` wrote a new archive while it was still putting
entries back, and an entry that is archived cannot be put again. It now puts the records back first.

**Cost.** One more get for each blob, and one more wait of S. The admin makes all the deletions on the leaving stores, and repeats them after a restart. If the
job is a revocation's too, a thief with live keys can read there for that much longer. `done` waits for it.

**The rest.** A restore during those last deletions lost the files that were deleted by then. The mover now [keeps them on its disk](../escrow.md).

**Tests.** `restore-while-store-remove-copies-loses-files`, the case of this name and `store-remove-exits-0-after-a-loss` each failed before their fix.
