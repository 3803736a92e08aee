# old-files-before-the-marker

**Found by.** The README's known issues named it. A model wrote the case.

**How it showed.** A backup was copied over a folder beside `run`, `.cranny` last. An old story replaced a colleague's newer
one for everyone, which is left in the history.

**Cause.** Only the marker shows a restore.

**Fix.** folder/past/forerunners.rs. Until the marker comes, the disk is exactly that of a user who has copied one old file back on
purpose, and that must be saved within seconds. So nothing can keep it from being published. Once a marker of another age has come,
the saves of the 15 minutes before it are taken back if they repeat an old version with its path, time and bytes: what they replaced is
saved again, and a revived file is deleted again. Not taken back is one that a command made, that came out of the trash, that somebody has
built on, or that the backup program has written over since. If the marker comes without its time, path and bytes are enough.

**Cost.** Colleagues see the old files until the marker comes. An old version that a user copies back with its time just before restoring the whole
folder can be brought up to date with the rest. With a marker that has lost its time, so can any return to old bytes in those minutes. All stay in the history.

**Not covered.** Databases with logs, and what comes over 15 minutes before the marker, stay saved as edits. A database would have to be taken back together
with its log, and a longer time would take back more of what users have put back on purpose. Neither was tried.

**Tests.** The cases `old-files-before-the-marker` and `old-file-without-its-time-before-the-marker`.
Open: `old-database-before-the-marker` and `old-file-long-before-the-marker`.

**Since then.** [Holding](../holds.md) has replaced this guess, and closed the cases that it left open.
