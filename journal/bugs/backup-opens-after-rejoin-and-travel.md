# `travel` and `passphrase` spared a device's earlier entry

**Found by.** Testers, which are models: that of the operator's tools (`travel`), of the client on a reporter's laptop (`passphrase`) and of the
daily client (`sync` and `init`).

**How it showed.** A device joined again, after `forget --force`, or after `init` as the manual advises for a damaged device file. `travel` or
`passphrase` then exited 0 with no warning, or a `sync` ended the warning of a `passphrase` that an outage had stopped. A backup of the earlier
home fetched later files.

**Cause.** They destroyed only the present entry's pickups. The first fix added `own_entries_with_keys` to `travel` alone, and the second to the
`passphrase` command but not to `retire_old_copies`, which `sync` calls. That check goes by the device's tag, which `init` draws afresh, and the
join forgot the entry that the folder's marker had named.

**Fix.** While an earlier entry may have keys, `travel` refuses and `passphrase` exits 1, and both name the entry to revoke. The passphrase is set
all the same, and `retire_old_copies` keeps the warning. An entry is an earlier one if it has this device's tag. One that has its names, or that the
marker named, counts until it is seen to save something; at first that gave only a warning.

The device does not destroy those pickups itself: a member cannot open their tickets, and a copy of the disk may be in honest use under one.
`forget --force` on a damaged database still leaves its pickup, and says so: only the database lists the earlier ones, and the last is what tells
this check that they may be there.

**Cost.** One look at the stores for each earlier entry. Until that is revoked `travel` needs `--force`, and after `passphrase` each `sync` repeats
the deletions and waits S. A true namesake, or the device whose folder was copied, holds both commands up until its next save. A member cannot
tell that an entry left under an earlier release.

**Not covered.** After `init`, an earlier entry with other names and another folder is not found. One whose backup has saved since gets only the warning.

**Tests.** The cases `backup-opens-after-rejoin-and-travel`, `travel-minds-only-entries-with-keys`, `passphrase-spares-earlier-entry`,
`passphrase-spares-entry-of-damaged-database`, `sync-finishes-passphrase-but-spares-earlier-entry` and `backup-opens-after-init-and-travel`.
