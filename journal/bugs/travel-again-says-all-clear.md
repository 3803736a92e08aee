# An interrupted `travel` could not be finished, or gave a false all-clear

- **Found by:** the testers of everyday use and of the operator's tools. Testers are models.
- **How it showed:** a second run found "nothing to remove" beside a swap file, or took the missing `.cranny` for an
  unmounted drive. After Ctrl-C the device followed nothing, and said `SAFE`.
- **Cause:** its steps changed the disk before anything recorded that a journey had begun, and the record went before
  the folder did.
- **Fix:** files are removed with the selection changed in memory only, so a stop undoes that. One write of the device
  file then shuts the space and notes its folder. The note stays until the folder is gone, and `.cranny` goes only after
  it is made.
- **Cost:** while such a note exists, older programs cannot read the device file.
- **Tests:** `travel-again-says-all-clear`, `killed-travel-cannot-be-finished`, `interrupted-travel-stops-following`,
  `travel-again-spares-later-work` in `tests/cases`.
