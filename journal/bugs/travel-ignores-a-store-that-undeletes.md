# travel-ignores-a-store-that-undeletes

**Found by.** A tester, a model, whose part was revocation, logins and the recovery kit.

**How it showed.** On a bucket with versions, which the space knows can undelete, `travel` and `passphrase` exit 0 with no
warning. The key in an earlier backup of the home removes the delete markers, and that backup reads the documents. The device is
not revoked, so it would read later ones too.

**Cause.** Only a revocation looks at `can_undelete`. `entry/leave.rs` takes a deleted share for a destroyed one on any store.
Every rclone remote, B2 and Nextcloud count as able to undelete.

**Fix.** None yet.

**Cost.** None yet.

**Tests.** The case `travel-ignores-a-store-that-undeletes`, which is expected to fail.
