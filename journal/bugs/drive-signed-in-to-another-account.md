# A drive that was signed in to another account took saves and gave `done`

**Found by.** The tester of the operator's tools, a model.

**How it showed.** A film was called saved, and evicted, from an account that no colleague could reach. An admin with the wrong account said `done` with all five of the lost laptop's blobs on the real drive.

**Cause.** The check of the place ran only for logins from `store login`, and its finding lasted for good. rclone remotes and directories have no credential.

**Fix.** Every put and deletion on such a store for content only passes `places/guard.rs`, which needs an authentic marker or count that is at most 4 s old.

**Cost.** One small get every 4 s while a device writes there. A wiped drive is refilled only after `cranny store restored`. A device other than the one that added a drive may wait out its staleness bound before the first write.

**Tests.** The cases `drive-signed-in-to-another-account-takes-saves` and `drive-signed-in-to-another-account-gives-done`.
