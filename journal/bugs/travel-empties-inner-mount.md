# `travel --delete-unsynced` wiped a drive that was mounted inside the folder

- **Found by:** the tester of the clients. Testers are models.
- **How it showed:** every file on the drive was deleted.
- **Cause:** the folder was emptied by a walk that stopped only at symbolic links.
- **Fix:** it enters no mount. The mount is listed as left, and the command exits 1.
- **Cost:** what is on the inner mount stays, for its user to remove.
- **Tests:** `travel-empties-inner-mount` in `tests/cases`.
