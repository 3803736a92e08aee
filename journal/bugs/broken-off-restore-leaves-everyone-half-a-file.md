# What a killed backup program left was saved as an edit

**Found by.** The model that fixed [the slow restore](slow-restore-leaves-everyone-half-a-file.md), by reading. The README's known issues named
the zeros, and a model wrote that case.

**How it showed.** A backup program began to write old files over newer ones, and was killed. It left half a file, or one of full size with
zeros in it. That replaced the newer version for everyone, which was left only in the history.

**Cause.** Once closed, such a file has a new time and matches no version, just like an edit. The first fix compared it only with longer
versions, and so missed the zeros.

**Fix.** folder/halves.rs. While a restore may go on, a changed file is compared with the versions at its path that a backup may hold. The
brake on overwriting holds it until `deletions --confirm` or `--undo` in two cases:

- It is the beginning of a longer one. The exception is a file that continues or shortens the one that was there, and ends with a line off a
  512-byte boundary, as after the deletion of a last paragraph.
- It ends with a zero or has a block of them, and differs from one of its own size only where it has zeros. That also covers programs that write
  several parts at once.

Fetching the likeliest halves again unasked was built, and [erased an edit](edit-that-begins-an-old-version-is-erased.md).

**Cost.** For a day after a restore, saving a file that is shorter than earlier versions first downloads those, up to 64, each until it
differs. One with the size of an earlier version is read once more, and the same follows if it has such zeros. Emptying a file, cutting it in
mid-line or writing only zeros then needs `deletions --confirm`.

**Not covered.** A half of a version that the space no longer keeps passes for an edit, and so does one that stops at a line's end in the
present version.

**Tests.** The cases `broken-off-restore-leaves-everyone-half-a-file`, `half-of-the-present-version` and `broken-off-restore-leaves-everyone-zeros`.
