# backup-that-lacks-only-records-is-never-refilled

**Found by.** The tester who tried to break the fixes for revocation, logins and refills, a model.

**How it showed.** A store that goes back to a backup is never refilled if only deletions and renames were saved since.
Those are log entries with no blob, and an admin's look asks only for the marker and for blobs. So every `sync` says
`SAFE` with no warning. Once each store has had such a mishap, however far apart, the saved changes are on none, and the
kit brings back the deleted file.

**Cause.** An admin's look at a store asks for the marker and for blobs, and for no log entry.

**Fix.** It is open. A fix was tried at 7beb0dd: each look also asked a home store for eight log entries, eight grants
and the admin's own share. The case passed, but `an_admin_makes_the_copies_of_a_writer_that_is_gone_by_then` and
`a_reader_that_was_cut_off_for_two_minutes_catches_up_from_bulletins` then failed. Neither was traced, and the fix was
taken back.

**Tests.** In `tests/cases`: `backup-that-lacks-only-records-is-never-refilled`, which is expected to fail.
