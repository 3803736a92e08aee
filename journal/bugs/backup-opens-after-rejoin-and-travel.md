# A backup opened a space after `travel`, by an earlier entry

- **Found by:** the tester of the operator's tools. Testers are models.
- **How it showed:** after `forget --force` and a new join, `travel` exited 0, and a backup from before them fetched
  later files.
- **Cause:** it looked only at the present entry's pickups.
- **Fix:** it refuses, and names the entry to revoke, while another entry with this device's tag may have keys. It does
  not destroy those itself: a member cannot open their tickets, and a copy of the disk may be in honest use under one.
- **Cost:** `--force` is needed until that entry is revoked. A member cannot tell that an entry left under an earlier
  release.
- **Tests:** `backup-opens-after-rejoin-and-travel`, `travel-minds-only-entries-with-keys` in `tests/cases`.
