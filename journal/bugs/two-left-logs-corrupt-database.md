# A conflict gave a database another's log

**Found by.** The tester of folders, a model.

**How it showed.** Databases were malformed, or a log became a conflict copy with no database and its rows
left every folder.

**Cause.** The two paths settled their conflicts separately, and equal main files collapsed into one whatever
their logs.

**Fix.** The space shows each log beside its own version, conflict names included. Versions with different
logs are no twins.

**Cost.** Listing a path that is named like a log takes a few more lookups.

**Tests.** In `tests/cases`: `two-left-logs-corrupt-database`, `conflict-of-logs-loses-rows-and-never-ends`.
In `crates/folder/src/tests`: `databases.rs`.
