# travel-ignores-a-store-that-undeletes

**Found by.** A tester, a model, whose part was revocation, logins and the recovery kit.

**How it showed.** On a bucket with versions, which the space knows can undelete, `travel` and `passphrase` exit 0 with no
warning. The key in an earlier backup of the home removes the delete markers, and that backup reads the documents. The device is
not revoked, so it would read later ones too.

**Cause.** Only a revocation looks at `can_undelete`. `entry/leave.rs` takes a deleted share for a destroyed one on any store.
Every rclone remote, B2 and Nextcloud count as able to undelete.

**Fix.** No device can destroy an object on such a store: only cancelling the key does, at the provider. So the answer is what
changed. Both commands say that a backup can still open the space, and what ends that, if enough shares of any pickup were on stores
that can undelete. Refusing would leave the files on a laptop at the border, for every rclone remote.

**Cost.** The backup can still open the space. docs/devices.md says so.

**Tests.** The case of this name, which failed before the fix.
