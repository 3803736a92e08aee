# `travel` and `passphrase` could skip the purge

**Found by.** A model that read the fix of [travel-ignores-a-store-that-undeletes](travel-ignores-a-store-that-undeletes.md).

**How it showed.** On a bucket that had begun to keep versions, an earlier backup still read the documents after `travel` had exited 0, or
after `status` had stopped warning of old copies.

**Cause.** Three ways to lose a doubt. `keepers` took a failed trial for "cannot undelete". A `travel` that was killed and run again knew
only the stores' descriptions, and not what the first run had found. And the `sync` that finishes a `passphrase` ignored a failed purge.

**Fix.** Only a plain answer counts as "cannot". A first run that has found more than the anchor tells does not record that only the last
pickup is left, so a second run purges on every home, and exits 1 since it cannot check the earlier pickups. The warning of old copies stays
until a purge succeeds, or `passphrase` has told its user that it cannot.

**Cost.** A trial that fails on a store which keeps nothing holds up both commands. On a store with a trash, each `sync` after an unfinished
`passphrase` tries again until that command is repeated. A home that is out is still not tried while it is too few to open the pickup.

**Tests.** The case of this name and `sync-ends-a-passphrase-without-the-purge`, which failed before the fix.
