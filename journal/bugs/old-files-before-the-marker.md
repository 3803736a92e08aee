# old-files-before-the-marker

**Found by.** The README's known issues named it. A model wrote the case.

**How it showed.** A backup was copied over a folder beside `run`, `.cranny` last. An old story replaced a colleague's newer
one for everyone, which is left in the history.

**Cause.** Only the marker shows a restore.

**Fix.** folder/past/forerunners.rs. Until the marker comes, the disk is exactly that of a user who has copied one old file back on
purpose, and that must be saved within seconds. So nothing can keep it from being published. Once a marker of another age has come,
the saves of the 15 minutes before it are taken back if they repeat an old version with its path, time and bytes: what they replaced is
saved again, and a revived file is deleted again. Not taken back is one that a command made, that came out of the trash, that somebody has
built on, or that the backup program has written over since.

**Cost.** Colleagues see the old files until the marker comes. An old version that a user copies back with its time just before restoring the whole
folder can be brought up to date with the rest. Both stay in the history.

**Not covered.** Files without their times, databases with logs, and what comes over 15 minutes before the marker stay saved as edits.

**Tests.** The case `old-files-before-the-marker`.
