# restore-during-store-remove-ends-the-space

**Found by.** The tester of the fixes for restored stores, a model, by restoring the store that stays at one request of `store remove` after another.

**How it showed.** A space moved from one store to another. The new one said 503 to one of the last deletions, and came back with a backup from just before
`store remove`, which had every file. The device stopped with "the stores no longer hold this device's keys", and the kit found no trace of the space with
any signpost. If the restore comes a little later, the device stops too, and the kit works only once its latest signpost is taken out of the file.

**Cause.** The store's client repeats the deletion of the old commit, which the backup has just brought back. `secure_way_in` in revocation/finish.rs is to put
the new commit again, and does not. Most likely it gets no lease, since the removal has replaced the device's pickup, and the backup lacks the new one.

**Fix.** None yet.

**Tests.** The case of this name.
