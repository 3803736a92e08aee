# restore-during-store-remove-loses-moved-files

**Found by.** The author of the fix for `restore-during-a-move-deletes-only-copies` named the gap. The tester of that fix, a model, showed it.

**How it showed.** Of two stores, the one that was to stay went back to a backup from before eight files were saved, while `store remove` ran. Six or more were then in
neither store. The device stopped, as the backup lacked its new pickup. A backup that has the files' old copies loses none of them.

**Cause.** The move in revocation/pieces.rs deletes each old copy from the store that leaves as soon as the new one is put. Nothing keeps those copies until the move is over.

**Fix.** None yet.

**Tests.** The case of this name.
