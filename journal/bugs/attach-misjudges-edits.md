# attach-misjudges-edits

**Found by.** The tester of the clients, a model.

**How it showed.** `attach` overwrote an edit that took a file back to an earlier text, and published overwritten files
that the brake held.

**Cause.** It dropped the record of every changed file that had the size of some version, although the folder and the
index were of one age.

**Fix.** The record stays unless the file has the recorded bytes, or the bytes and the time of another version.

**Cost.** `attach` reads such files twice.

**Tests.** In `tests/cases`: `attach-discards-edit-back-to-old-text`, `attach-publishes-held-overwrites`.
