# What a mount's user has seen

A mount shows a colleague's version as soon as it comes, while an editor still holds the one before. A save must replace her version if its author
has seen it, and be kept beside it if not. The kernel says only which thread made each request. These options were weighed by reading, and only the last was built.

| a save goes on from | what goes wrong |
|---|---|
| the last version that any program read, as in 0.3.0 | `grep`, `git status` or a thumbnailer turns a conflict into a silent replacement. |
| the oldest version read since the last write | Whoever looked at a file last week, and edits its new version today, gets a conflict copy. |
| the last version that the same process read | `sed f > t; mv t f`, `rsync` and `git checkout` read in one process and write in another. |
| that, or else the last that was read for the user | Chosen. |

The fallback needs two short lists, in `programs.rs`. A searcher's reads count only for later runs of itself. A shell has no record of its own.
A searcher that is not listed still cannot make an editor replace anything, since the editor has its own record.

A read is noted at the open, since the kernel answers from its cache. A program that may also write need not read at all, so it is denied that cache
until it has read the version. So is any program that opens a version which is not all fetched, since [its read may fail](bugs/failed-read-in-a-mount-counts-as-seeing.md).

A file that was never read counts as unseen if a colleague saved it after the space was first mounted. What was there before is the starting point, as it is
for a folder that fetches everything. Otherwise the first `rsync` into a space would leave a conflict copy of each file that it changes.

Appending, renaming and `chmod` destroy nothing, and show nothing, so they neither ask nor count. An editor that copies the new version to a backup just before
it saves cannot be told from one that reloads it. The colleague's version is then in that backup and in the history.
