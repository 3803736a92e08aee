# A backup without times is not always known for one

**Found by.** The tester of the clients and connectors, a model.

**How it showed.** A backup was copied over the folder with `cp -r` beside `run`, `.cranny` first. An old story replaced a colleague's newer one
for everyone. And a backup made with `cranny sync && cp -r`, and restored with `cp -a` after the history period, revived a removed file.

**Cause.** folder/latecomers.rs asks for a version's time, even if the marker has lost its own. And `Dating::retimed_ns` allows for FAT's two seconds,
so a copy that was made within those passes for one that has kept its times. `once_synced` then takes its files for later work.

**Fix.** Of the second only. The marker's `owner` file is written before any dating, so a time on it that is later than the last dating shows a copy
without times, however soon that was made. The first is open, and no fix was tried: after the marker, such a file looks just like a user's return to an earlier
text, and taking it for the backup's would discard those edits.

**Cost.** None. The two seconds remain on a disk that keeps coarse times.

**Tests.** The case `very-old-backup-taken-right-after-a-sync-is-published`. Open: `old-file-without-its-time-after-the-marker`.
