# repair-never-ends-over-a-lapsed-version

**Found by.** It stood in the known issues with no test, and its finder is not recorded.

**How it showed.** The store had lost a version that was past the history period. `check --repair` said so, and exited 75 each time with "some copies could not be
put back". A plain `check` exited 1, and asked for a repair.

**Cause.** The version lapsed and so was no damage, but its blobs still counted as bad copies, which nothing could repair.

**Fix.** A lost blob counts only if the archive or a damaged version needs it (upkeep/check.rs). The warning stays.

**Cost.** None.

**Tests.** The case of this name, which failed before the fix.
