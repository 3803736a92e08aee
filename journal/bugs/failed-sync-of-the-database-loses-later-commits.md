# A failed sync of the database lost later commits

**Found by.** Suspected by a developer, and shown on the real programs by another. Both are models.

**How it showed.** A thin disk had no room for some seconds. An invite that was made afterwards was gone after a power cut.

**Cause.** Linux reports a failed sync once, and never writes those pages. Commits that had needed no sync left a hole in SQLite's log, and recovery stops at a hole, whatever was synced behind it.

**Fix.** After any failed write, and after a run that left a log behind, the next durable commit first copies the log into the main file. The routine copying is now ours too, since SQLite hides its failures.

**Cost.** One `stat` for each commit. If the main file has no room to grow, commits go on in the log, and the copying is tried again at each. Pages that the kernel has dropped meanwhile cannot be had again.

**Tests.** `tests/cases/databases/failed-sync-of-the-database-loses-later-commits.py`.
