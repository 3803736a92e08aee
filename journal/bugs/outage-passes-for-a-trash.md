# `travel` and `passphrase` took an outage for a trash

**Found by.** The tester of the last fixes to travel, logins and rclone, a model.

**How it showed.** A plain store that keeps nothing answered 503 for a few seconds. Both commands exited 1 and said that the keys could be
brought back, and every later `travel` asked for a revocation. That came with [an earlier fix](travel-skips-the-purge.md). On a bucket with
versions, a 503 to the purge made `passphrase` exit 1 and drop its warning. No `sync` purged, and an earlier backup read the documents.

**Cause.** `keepers` and `purge_shares` in entry/purge.rs gave one answer for "cannot be purged" and "did not answer". The commands took it
as final: `travel` dropped the space, and `passphrase` called `forget_old_copies`.

**Fix.** `purge_shares` fails as any outage does if its answer hangs on a store that is unreachable or throttles. The commands then retry
and exit 75, and the space and the warning stay. A store whose trial had no answer is purged, and tried again if that fails. So is each
home of a `travel` that is resumed with only its last pickup left.

**Cost.** Such a `travel` does not finish until the store answers, or `--offline` is given. If a bucket has begun to keep versions unknown
to the space, and only the last purge meets an outage, the next try purges but exits 1, since it cannot check the earlier pickups.

**Tests.** The cases `travel-takes-an-outage-for-a-trash` and `passphrase-gives-up-the-purge-in-an-outage`, which failed before the fix.
