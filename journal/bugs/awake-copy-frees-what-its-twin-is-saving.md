# A copy of a device had the content freed that its twin was saving

**Found by.** The tester of the core under load, a model, with copies of devices running beside their originals. The README named it, with no test.

**How it showed.** The original called a new file saved. Everyone listed it, and no store had its content.

**Cause.** A running device holds a spare reservation, of which a copy of its disk knows only the record. The copy takes it for a
crashed upload and releases it, and an admin's compaction deletes the blob that the original has just put there. The original's
manifest then lands, and counts as saved. This is read from the code and from the control, not from a trace.

**Fix.** The copy takes the [seat](../copies.md#the-seat) before it releases anything. The original looks at the seat again after so slow a put, and does not call
the file saved. [queued-file-outlives-its-content](queued-file-outlives-its-content.md) says what becomes of it then.

**Cost.** A copy takes the seat before it releases, and a slow put is followed by one more look at it. Not measured.

**Tests.** In `tests/cases`: `awake-copy-frees-what-its-twin-is-saving`.
