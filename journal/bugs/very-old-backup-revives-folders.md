# A backup from before the history period brought folders back, and kept old modes

**Found by.** The tester of the core under load, a model, with trees that are handed from device to device.

**How it showed.** A folder came back from a backup that was older than the history period. Its empty folders, long removed, were
saved as new for everyone. One that had the name of a colleague's file made that file a conflict copy. A file that had been made
private since kept its old mode on that device.

**Cause.** With no kept version to recognise, only `may_be_outdated` holds an old copy back. `Examiner` asks it only about a file, with a
stamp, whose step is `Save`. A folder has no stamp. A file with the present bytes gets `Adopt`, which takes its mode as it is.

**Fix.** An empty folder that is older than the copy's marker is in the same doubt as a file, and is removed unless the space has it, which
loses no content. A doubted file with the present bytes gets the present permissions.

**Cost.** An empty folder that the backup held unsaved has to be made again.

**Tests.** In `tests/cases`: `very-old-backup-revives-folders` and `very-old-backup-keeps-old-mode`.
