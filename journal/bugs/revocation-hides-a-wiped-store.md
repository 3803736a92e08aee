# revocation-hides-a-wiped-store

**Found by.** The tester who tried to break the fixes for revocation, logins and refills, a model.

**How it showed.** A revocation hides a wiped store from the refill, so the kit's grants are never put back. In the end
the kit finds nothing. A store gets a new disk, and the only admin's next command is `revoke`. That puts a new marker on
it and moves every blob, which is all that a look asks for. Every later `sync` says `SAFE` with no warning. Once that
has happened to each store, however far apart, the kit is dead.

**Cause.** A look asked only for the newest marker and for a sample of blobs. A revocation renews both.

**Fix.** An admin notes how far it has seen each store to be whole (`upkeep/witness.rs`). A look asks for the newest
objects of the last look, and for all that are newer: log entries, a blob of each upload, its grants to the kit, and
those that it was given. It also asks for its first grant of each issuer and its own share, which nothing renews.

A first try, at 7beb0dd, drew eight entries and eight grants at random. It was taken back because two simulator tests
then failed. Both were older bugs that the new draws showed: [new-shortfall-waits-ten-minutes](new-shortfall-waits-ten-minutes.md)
and [reader-replays-old-bulletins](reader-replays-old-bulletins.md). A sample also misses a small gap, and with many
devices it misses the kit's grants. Log entries alone do not show a gap either: a reader that finds one missing puts it back.

**Cost.** On each home store a look takes a get for each entry since the last look, and about 20 more. On any store it
takes one for each new upload, up to 64. With more uploads than that, or ones archived between two looks, a small gap in
the blobs is still left to the samples.

**Tests.** In `tests/cases`: `revocation-hides-a-wiped-store` and `small-gap-in-a-store-is-not-refilled`.
