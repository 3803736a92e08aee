# An oversized copy passed for absent

**Found by.** A review of the known limits, by a model.

**How it showed.** One home had missed a save, and a second served an oversized object in its place. `sync` took the two for a quorum, and exited 0 without the
file.

**Cause.** `reach` turned "too large" into "not found". For smaller junk it asks the other stores.

**Fix.** It hands such an object on as junk, so every caller has three answers: none, bytes that open, and bytes that do not.

**Cost.** None.

**Tests.** The case of this name, which failed before the fix.
