# passphrase-spares-earlier-entry

**Found by.** The tester of the client on a reporter's laptop, a model.

**How it showed.** A device ran `forget --force` in an outage, joined again, and set a passphrase. That exited 0 with no
warning. A backup of the home from before then fetched a file that was saved afterwards.

**Cause.** cli/commands/passphrase.rs `retire_old_copies` retires only the present entry's pickups. It lacks the look at
`own_entries_with_keys` that `travel` has.

**Fix.** `passphrase` makes the same check, names the entry to revoke, and exits 1. The passphrase is set all the same.
`forget --force` on a damaged database still leaves its pickup, and says so: only the database lists the earlier ones,
and the last is what tells this check that they may be there.

**Cost.** One look at the stores for each earlier entry.

**Tests.** In `tests/cases`: `passphrase-spares-earlier-entry`, `passphrase-spares-entry-of-damaged-database`.
