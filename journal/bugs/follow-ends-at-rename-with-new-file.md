# A followed folder was dropped when it was renamed and added to

**Found by.** The tester of the client, a model, with a device that keeps part of a space.

**How it showed.** A colleague renamed a folder, added a file to it, and synced. A device that followed the folder kept the moved files, but
fetched neither the new one nor any later one, and said `SAFE`. Saving a file in an editor instead did the same, and took that file off the
device.
Likewise, a device that had evicted the folder fetched that file and every later one.

**Cause.** A new file is saved at once, and moves only after the grace period. So `Shared::census` counts the new file as older than the
move, and `reach` takes the renamed folder for an older one.

**Fix.** A new file in a folder that has nothing saved yet, and that files are moving to, waits until one of those moves is saved
(`keep_behind_renames`). `census` counts from the first part of a rename. Guessing from times on the follower was rejected: it would have
fetched older folders that the user never chose.

**Cost.** Such a file waits for the grace period and for one job of moves, which reads its files. The fix is on the device that renames, so
an earlier release there still shows the bug.

**Tests.** In `tests/cases`: `follow-ends-at-rename-with-new-file`, `evicted-folder-stays-out-when-renamed`.
