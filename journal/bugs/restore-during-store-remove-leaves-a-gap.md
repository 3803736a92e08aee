# A restore during `store remove` can leave the kit an empty space

**Found by.** The tester of the operator's tools, a model, with drawn restores during a move onto one store.

**How it showed.** The store that was to stay went back to a backup while the other still had every file, and a second admin was running. `store remove` and
`sync` exited 0, and the admin's `status` said `SAFE`. `recover` then exited 0 with an empty folder. That happened six times, in about one run in ten with a second
admin running, and in none of 14 with no restore. In the one run that was looked into, `check` on an admin found four records lost, and after `check --repair` the
recovered device got every file.

**Cause.** It is not fully traced. The admin's log has a gap before its closing, so readers find no archive. `secure_way_in` in revocation/finish.rs mends the
records only if the commit is missing, and in the runs that were recorded the other admin had put that back first. `mend_log` looks only at a log's end.

**Fix.** None yet.

**Tests.** None. No script fails every time.
