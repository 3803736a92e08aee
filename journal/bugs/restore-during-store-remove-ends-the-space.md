# restore-during-store-remove-ends-the-space

**Found by.** The tester of the fixes for restored stores, a model, by restoring the store that stays at one request of `store remove` after another.

**How it showed.** A space moved from one store to another. The new one said 503 to one of the last deletions, and came back with a backup from just before
`store remove`, which had every file. The device stopped with "the stores no longer hold this device's keys", and the kit found no trace of the space with
any signpost. If the restore comes a little later, the device stops too, and the kit works only once its latest signpost is taken out of the file.

**Cause.** The store's client repeats the deletion of the old commit, which the backup has just brought back. `secure_way_in` in revocation/finish.rs is to put
the new commit again, and gets no lease: the removal has replaced the device's pickup, and the backup lacks the new one. And `recover` tried no signpost
before the last.

**Fix.** If its pickup already has a share that opens it on the one store that stays, an admin keeps it until the move is over (entry/pickup.rs).
If the stores answer and have no trace of the last signpost, `recover` tries the earlier ones and then the kit's own, and warns. An outage is no reason for that.

**Cost.** Until that move ends, a cut-off of the admin needs the leaving store too. A kit with a signpost reads its grants once more.

**What is left.** A backup from before the removal still shuts out any other device that has moved its pickup, and the admin once the move is over. They
come back with the kit or an invite.

**Tests.** The case of this name, and `kit-stops-at-a-signpost-that-a-restore-took`. Both failed before the fix.
