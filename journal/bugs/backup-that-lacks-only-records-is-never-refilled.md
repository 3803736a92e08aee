# backup-that-lacks-only-records-is-never-refilled

**Found by.** The tester who tried to break the fixes for revocation, logins and refills, a model.

**How it showed.** A store that goes back to a backup is never refilled if only deletions and renames were saved since.
Those are log entries with no blob, and an admin's look asks only for the marker and for blobs. So every `sync` says
`SAFE` with no warning. Once each store has had such a mishap, however far apart, the saved changes are on none, and the
kit brings back the deleted file.

**Cause.** An admin's look at a store asked for the marker and for blobs, and for no log entry.

**Fix.** It asks for the ends of the logs as it last saw them, and for every later entry: see
[revocation-hides-a-wiped-store](revocation-hides-a-wiped-store.md).

**Cost.** As there.

**Tests.** In `tests/cases`: `backup-that-lacks-only-records-is-never-refilled`.
