# `travel` and `passphrase` take an outage for a trash

**Found by.** The tester of the last fixes to travel, logins and rclone, a model.

**How it showed.** A plain store that keeps nothing answered 503 for a few seconds. Both commands exited 1 and said that the keys could be
brought back, and every later `travel` asked for a revocation. That came with [an earlier fix](travel-skips-the-purge.md). On a bucket with
versions, a 503 to the purge made `passphrase` exit 1 and drop its warning. No `sync` purged, and an earlier backup read the documents.

**Cause.** `keepers` and `purge_shares` in entry/purge.rs give one answer for "cannot be purged" and "did not answer". The commands take it
as final: `travel` drops the space, and `passphrase` calls `forget_old_copies`.

**Fix.** None yet.

**Tests.** The cases `travel-takes-an-outage-for-a-trash` and `passphrase-gives-up-the-purge-in-an-outage`.
