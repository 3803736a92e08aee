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

**Fix.** folder/inexact.rs. A marker that is a copy is noted in the index. Once the device has caught up,
and before it saves anything, a file with the path, time and bytes of any version gets that version's record. If the times are lost, path and
bytes are enough for a version that is later than the recorded one. A missing file whose directory still has the time that the backup gave it was
not deleted since the restore. The backup is then not whole, and all that is missing is fetched. `is_half_restored` finds the same where times are lost.
Adopting every such folder was rejected again: it would undo the deletions and renames that follow a restore.

**Cost.** One read of the history after a restore or a move to another disk. A deletion that was unsaved when the copy was made comes back, and with
it any made before the first sync. An old version that a user has copied back with its time is brought up to date, if that was not synced
before the restore or is done before the first sync.

**Not covered.** A left-out file still counts as deleted if every directory that lacks one is changed before the device has caught up: the disk is
then exactly that of a user who deleted it. An older text that has lost its time counts as an edit, as does a conflict copy that the index does not know.
A copy over the laptop is not noticed: [the attempt to](copy-put-back-after-a-snapshot-is-removed.md) took a `chmod` for one, and was undone.

**Tests.** The cases `backup-taken-during-syncs-reverts-everyone`, `file-left-out-of-backup-is-deleted-for-everyone`,
`file-left-out-of-backup-without-times-is-deleted` and `laptop-restored-without-times-revives-a-file`.
The other side: `restored-laptop-keeps-its-deletions`, and crates/folder/src/tests/backups.rs. Open: `left-out-file-beside-new-work-is-deleted` and
`laptop-restored-in-place-revives-later-files`.

**Since then.** [Holding](../holds.md) has replaced this guess, and closed the cases that it left open.
