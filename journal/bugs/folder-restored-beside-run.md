# folder-restored-beside-run

**Found by.** The tester of the clients, a model.

**How it showed.** A backup program wrote `.cranny` first, while `cranny run` was on. If the backup was fresh, the files
that had yet to come were deleted for everyone. If it was old, the files that came after the adoption had ended were
published over colleagues' work.

**Cause.** A copied marker of the index's age passed for the folder itself, and an adoption ended as soon as the folder
was idle.

**Fix.** A marker that was made after its last dating, beside a home that was not, has the folder adopted. For a day
after such a marker, a newly made file with the path, time and bytes of a superseded version gets that version's record.
A newly made empty folder with an old time, at the path of a removed one, is removed again.

**Cost.** Files that are deleted between copying a folder to a new disk and its next sync come back. During that day, a
round that finds new files with old times reads the catalogue.

**Tests.** In `tests/cases`: `half-restored-folder-deletes-for-everyone`, `restore-beside-run-reverts-everyone`,
`empty-folder-after-the-marker-is-revived`.
