# Files arrived on exFAT with the time of their download

**Found by.** The control runs of two new cases, which a model wrote.

**How it showed.** An edit of equal size in the second of the download went unnoticed, and no file had its author's
time.

**Cause.** The FUSE driver passes over a time of modification that comes without one of access.

**Fix.** Both are set.

**Cost.** None.

**Tests.** In `tests/cases`: `files-arrive-on-exfat-with-new-time`.
