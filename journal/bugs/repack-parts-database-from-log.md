# A repack or a merge parted a database from its log

**Found by.** The testers of load and of folders, both models.

**How it showed.** A new device got the database alone, or a colleague's rename took it away from the log that
held its rows.

**Cause.** The pair was inferred from the manifests of the live versions, and a merge moved one document.

**Fix.** The two carry a bond that a repack keeps. A version with a log is not merged.

**Cost.** After a rename that met such a log, the database is under both names until its log is gone.

**Tests.** In `tests/cases`: `repack-parts-database-from-log`,
`colleagues-rename-parts-database-from-its-log`.
