# late-upgrade-forgets-a-journey

**Found by.** The tester of the operator's tools, a model.

**How it showed.** A colleague travelled while the admin ran the second release. The admin was upgraded, and one store
of two then went back to a backup. After `sync` and `check --repair`, a backup of the traveller's home fetched a file
that was saved later still.

**Cause.** The second release files a retired pickup as one more pickup, and drops the lease of zero that says so.
Nothing applies those manifests again.

**Fix.** A device announces a ticket a second time only to retire it, so a ticket that is listed twice counts as
retired.

**Cost.** The sweep of a restored store opens the tickets of every device that has had several pickups.

**Tests.** `tests/cases/upgrade/late-upgrade-forgets-a-journey.py`, which failed before the fix.
