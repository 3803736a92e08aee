# broken-off-restore-leaves-everyone-half-a-file

**Found by.** The model that fixed `slow-restore-leaves-everyone-half-a-file`, by reading.

**How it showed.** A backup program began to write an old report over the newer one that had just been fetched, and was
killed. The half replaced the newer version for everyone, which is left only in the history.

**Cause.** Once closed, the half has a new time and matches no version, just like an edit.

**Fix.** folder/halves.rs. While a restore may go on, a changed file is compared with the longer versions at its path that
a backup may hold. If it is the beginning of one, the brake on overwriting holds it until `deletions --confirm` or `--undo`. The
exception is a file that continues or shortens the one that was there, and ends with a line off a 512-byte boundary, as after
the deletion of a last paragraph.

Fetching the likeliest halves again unasked was built, and [erased an edit](edit-that-begins-an-old-version-is-erased.md).

**Cost.** For a day after a restore, saving a file that is shorter than earlier versions first downloads those, up to 64,
each until it differs. Emptying a file or cutting it in mid-line then needs `deletions --confirm`.

**Not covered.** A half of a version that the space no longer keeps passes for an edit, and so does
one that stops at a line's end in the present version.

**Tests.** In `tests/cases`: `broken-off-restore-leaves-everyone-half-a-file` and `half-of-the-present-version`.
