# A backup from before the history period brought folders back, and kept old modes

**Found by.** The tester of the core under load, a model, with trees that are handed from device to device.

**How it showed.** A folder came back from a backup that was older than the history period. Its empty folders, long removed, were
saved as new for everyone. One that had the name of a colleague's file made that file a conflict copy. A file that had been made
private since kept its old mode on that device.

**Cause.** With no kept version to recognise, only `may_be_outdated` holds an old copy back. `Examiner` asks it only about a file, with a
stamp, whose step is `Save`. A folder has no stamp. A file with the present bytes gets `Adopt`, which takes its mode as it is.

**Fix.** An empty folder that is older than the copy's marker is in the same doubt as a file, and is removed unless the space has it, which
loses no content. A doubted file with the present bytes gets the present permissions.

A copy without times escaped that doubt, files and folders alike, since all of it looked newer than the marker's dating. A model found that while
writing a case for a known issue. Such a copy shows in the marker's own time (`Dating::retimed_ns`), and all that is dated within a day of that is now in doubt.

**Cost.** An empty folder that the backup held unsaved has to be made again. After a copy without times, in a space that has freed some history, so has one that the
user makes before the first sync, and a file that is edited or added then is skipped and listed until it is saved again.

**Open.** A copy that keeps the times of files but not of folders leaves just what `mkdir` leaves, so doubting those would remove the user's new folders. And what comes
after the marker has synced is known only by a kept version. No fix was tried for either.

**Tests.** In `tests/cases`: `very-old-backup-revives-folders`, `very-old-backup-keeps-old-mode` and `very-old-backup-without-times-is-published`.
Open: `backup-without-folder-times-revives-empty-folder` and `very-old-backup-after-its-marker-is-published`.
