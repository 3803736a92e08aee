# travel-ignores-a-store-that-undeletes

**Found by.** A tester, a model, whose part was revocation, logins and the recovery kit.

**How it showed.** On a bucket with versions, which the space knows can undelete, `travel` and `passphrase` exit 0 with no
warning. The key in an earlier backup of the home removes the delete markers, and that backup reads the documents. The device is
not revoked, so it would read later ones too.

**Cause.** Only a revocation looks at `can_undelete`. `entry/leave.rs` takes a deleted share for a destroyed one on any store.
Every rclone remote, B2 and Nextcloud count as able to undelete.

**Fix.** At first both commands only warned, and the backup still opened the space. Now `entry/purge.rs` has an S3 bucket destroy each
version of a deleted share, and reads the listing back. The delete markers stay, since removing one would undo a cut-off for a
moment. Each home is tried again first, as versioning can be turned on at any time.

That cannot work on a trash or snapshots, on an rclone remote or Nextcloud, or with a key that may not list or delete versions. There
both commands do the rest and exit 1. A revocation would not help: it too waits for the key to be cancelled at the provider. Nor can
`travel` wait for that beforehand, since the next backup holds the next key, or afterwards, since the device then has no credential to try.

**Cost.** One trial for each home on S3, and up to three requests for each share. On the other stores that undelete, the backup still
opens the space until the key is cancelled, `travel` exits 0 only with `--force`, and `passphrase` always exits 1.

**Tests.** The case of this name and `travel-fails-on-a-store-with-a-trash`, which failed before the fix.
`backup-opens-from-a-trash-after-travel` is expected to fail.
