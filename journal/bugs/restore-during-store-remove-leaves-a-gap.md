# A restore during `store remove` could leave the kit an empty space

**Found by.** The tester of the operator's tools, a model, with drawn restores during a move onto one store.

**How it showed.** The store that was to stay went back to a backup while the other still had every file, and a second admin was running. `store remove` and
`sync` exited 0, and the admin's `status` said `SAFE`. `recover` then exited 0 with an empty folder, in about one run in ten.

**Cause.** The admin had read the first entries of its log back just before the restore. It then found a later one gone, and put only that one again:
logs/audit.rs looked further back at most once in 20 s. The log now had its end, so `mend_log` saw no loss, and readers stopped before the closing.
`secure_way_in` would have mended it, but the other admin had put the commit back first. No move is needed: two saves of a running device were lost the same way.

**Fix.** Before the read-back puts an entry again, it puts back those that are gone before it.

**Cost.** One more get from each home store for each run of entries that is found gone.

**Tests.** The case of this name, and `read-back-after-a-restore-leaves-a-gap`.
