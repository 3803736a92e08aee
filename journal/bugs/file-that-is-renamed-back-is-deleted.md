# A file that is renamed back is deleted

**Found by.** The second tester of recent fixes to restored laptops, a model.

**How it showed.** A directory was renamed and saved. After `chmod -R` on the folder it got its old name again, and the next sync deleted its files
under both names, on every device, and exited 0. So does `chown -R`, or the removal of a snapshot of hard links. One file goes the same way
if it is renamed back before the `chmod`, or after the home and folder were moved to another disk: without times, or with them if it is over 256 MiB
or another file takes its place. The files stay in the history. It came with [the check of inexact backups](restored-laptop-is-taken-for-a-snapshot.md).

**Cause.** `recognise_versions` in folder/inexact.rs gives the file the record of the version that had that name, so it is removed as outdated.
The record of the later name stays, and is saved as a deletion or an edit. The guard against that knows only the moves that `match_moved` has found,
which leaves out kept inodes, lost times, large files and paths that are taken again. `was_moved_in` goes by the file's time of change,
which the rename of a directory above it does not touch.

**Fix.** A file is no stale copy if its bytes are those of any record whose path has lost its file, unless the backup plainly left that path out
(`displaced_by_user`). And [a `chmod` is no restore](copy-put-back-after-a-snapshot-is-removed.md).

**Cost.** Where a backup has a file under an older name and has lost its times, that rename is saved as the user's.

**Tests.** The cases `folder-renamed-back-after-chmod-is-deleted`, `file-renamed-back-on-a-new-disk-is-deleted` and
`file-renamed-back-and-replaced-on-a-new-disk-is-lost`.
