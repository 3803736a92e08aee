# `sync` did not sweep a store that had come back from a backup

**Found by.** Testers, which are models: that of revocation, and beside `run` that of the operator's tools.

**How it showed.** After `done`, a store was rolled back with no request failing. The admin's `sync` exited 0 with no warning, `revoke` said
`done`, and the lost laptop's keys opened a document. In another run three stores went back one at a time, with two clean syncs after each, and
four saved files were lost.

**Cause.** Only `watch_stores` in a running device looked at the markers, hourly or after an outage that it had seen. The first fix made `sync` look,
but `look_for_restores` returned at once beside a daemon.

**Fix.** A `sync` looks at each store that answers promptly, whether or not a daemon runs. A running admin also asks for the emptied epochs'
markers between its hourly looks: every minute, times the number of emptied epochs and of admins.

**Cost.** Once a space has had a revocation or a move, an admin's `sync` sends each store up to nine more gets, and one for each revoked pickup. A
space that has emptied an epoch asks each store about two more gets a minute. Refilling a wiped store is [another fix](restored-store-is-never-refilled.md).

**Not covered.** A store tells nobody that it was restored, so `done` is wrong until someone asks, and nobody does while every admin is off. A
backup taken in the midst of one piece's deletions and restored before that move ends is found only by the last look for late puts, or by
`check --repair`.

**Tests.** The cases `sync-never-sweeps-restored-store` and `sync-beside-run-skips-restored-store`, and the simulator's
`a_running_admin_sweeps_a_store_that_is_restored_without_an_outage_within_minutes`.
