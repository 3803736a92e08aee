# revocation-hides-a-wiped-store

**Found by.** The tester who tried to break the fixes for revocation, logins and refills, a model.

**How it showed.** A revocation hides a wiped store from the refill, so the kit's grants are never put back. In the end
the kit finds nothing. A store gets a new disk, and the only admin's next command is `revoke`. That puts a new marker on
it and moves every blob, which is all that a look asks for. Every later `sync` says `SAFE` with no warning. Once that
has happened to each store, however far apart, the kit is dead.

**Cause.** engine/upkeep/refill.rs look_for_losses asks only for the newest marker and blobs; a revocation renews both,
so old grants are never put back.

**Fix.** It is open. A fix was tried at 7beb0dd: each look also asked a home store for eight log entries, eight grants
and the admin's own share. The case passed, but `an_admin_makes_the_copies_of_a_writer_that_is_gone_by_then` and
`a_reader_that_was_cut_off_for_two_minutes_catches_up_from_bulletins` then failed. Neither was traced, and the fix was
taken back.

**Tests.** In `tests/cases`: `revocation-hides-a-wiped-store`, which is expected to fail.
