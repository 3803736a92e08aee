# A look at a store asked for no records, and so missed that they were gone

**Found by.** The tester who tried to break the fixes for revocation, logins and refills, a model.

**How it showed.** A store stayed short of objects, under `SAFE` with no warning. Once that had happened to each store, however far apart:

- The kit found nothing, if the admin's next command after a new disk had been `revoke`, or if a second admin had refilled the store first. A
  signpost did not help, since it names a grant of the founder's too.
- The kit brought back a deleted file, if a backup had lacked only deletions and renames, which have no blob.

**Cause.** After [the first fix](restored-store-is-never-refilled.md), a look asked only for the newest marker and for a sample of blobs. A
revocation renews both, and so does any admin's refill. But only its issuer can name a grant to the kit, and nothing asked for a log entry.

**Fix.** An admin notes how far it has seen each store to be whole (`upkeep/witness.rs`). A look asks for the newest objects of the last look,
and for all that are newer: log entries, a blob of each upload, its grants to the kit, and those that it was given. It also asks for its first
grant of each issuer and its own share, which nothing renews.

A first try, at 7beb0dd, drew eight entries and eight grants at random. It was taken back because two simulator tests then failed. Both were older
bugs that the new draws showed: [new-shortfall-waits-ten-minutes](new-shortfall-waits-ten-minutes.md) and
[reader-replays-old-bulletins](reader-replays-old-bulletins.md). A sample also misses a small gap, and with many devices it misses the kit's grants.
Log entries alone do not show a gap either: a reader that finds one missing puts it back.

**Cost.** On each home store a look takes a get for each entry since the last look, and about 20 more. On any store it takes one for each new
upload, up to 64. With more uploads than that, or ones archived between two looks, a small gap in the blobs is still left to the samples. Each
admin that has issued grants goes through a wiped store once.

**Tests.** The cases `revocation-hides-a-wiped-store`, `second-admins-refill-hides-a-wiped-store`,
`backup-that-lacks-only-records-is-never-refilled` and `small-gap-in-a-store-is-not-refilled`.
