# second-admins-refill-hides-a-wiped-store

**Found by.** The tester who tried to break the fixes for revocation, logins and refills, a model.

**How it showed.** A second admin's refill hides a wiped store from the founder, who alone can put back the kit's
grants. The kit dies. A store gets a new disk. Ben's `sync` refills what he can, and puts the marker. So Ana's finds the
store whole, and she never puts back the grants that she issued. Ben is told to keep a signpost with the kit, and does,
but that names a grant of Ana's too. Once each store has had a new disk, the kit finds nothing, though both admins
synced after each and neither has a warning left.

**Cause.** refill.rs `refill` puts the marker though another admin's grants are missing; the issuer then sees a whole
store. The signpost does not help.

**Fix.** It is open. A fix was tried at 7beb0dd: each look also asked a home store for eight log entries, eight grants
and the admin's own share. The case passed, but `an_admin_makes_the_copies_of_a_writer_that_is_gone_by_then` and
`a_reader_that_was_cut_off_for_two_minutes_catches_up_from_bulletins` then failed. Neither was traced, and the fix was
taken back.

**Tests.** In `tests/cases`: `second-admins-refill-hides-a-wiped-store`, which is expected to fail.
