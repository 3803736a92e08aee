# A restored home and folder are taken for a snapshot

**Found by.** The tester of the clients and connectors, a model.

**How it showed.** A laptop's home and folder came back from one backup, and the next sync said that all was in step.

- `tar` had read some files, `run` then fetched a colleague's changes, and `tar` read the marker and the home last. The colleague's edit was
  reverted, their new file deleted and their deleted file revived, for everyone.
- The backup had left out a video, which was deleted for everyone.
- The backup was copied over the laptop. Files that had been fetched since lay there still, and were saved as new: one that a colleague had
  deleted came back, and an old text became a conflict copy.
- The copy had lost its times. A file that was saved after the backup, and deleted since, came back.

All that was replaced or deleted stays in the history.

**Cause.** The index and the marker are of one age, and `is_copied_alone` is false once the home is a copy too. So `adopt_if_of_other_age`
adopts nothing, and each difference counts as the user's change. `is_half_restored` passes over a directory that has been given its old time, and
folder/backup.rs knows only this device's forgotten saves, by their size and time.

**Fix.** None, and none was tried. `cranny attach` before the first sync avoids all but the last.

**Tests.** Open cases: `backup-taken-during-syncs-reverts-everyone`, `file-left-out-of-backup-is-deleted-for-everyone`,
`laptop-restored-in-place-revives-later-files` and `laptop-restored-without-times-revives-a-file`.
