# `recover` did not say what it cannot see

**Found by.** A model, reading the known issues.

**How it showed.** It called a folder restored although a thief may have erased the end of a log, or an archive behind a gap.

**Cause.** A log whose end is erased looks like one that has not grown.

**Fix.** The harm stays. `recover` says so, and to keep the old devices' folders.

**Tests.** The case `done-misses-an-erased-save-of-a-writer-killed-after-sync`.
