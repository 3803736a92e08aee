# sync-beside-run-skips-restored-store

**Found by.** The tester of the operator's tools, a model.

**How it showed.** After `done`, a store was rolled back with no request failing. The admin, whose daemon was running,
ran `sync` three times. Each exited 0 with no warning, `revoke` said `done`, and the lost laptop's keys opened a
document. With the daemon stopped, one `sync` swept the store. In another run three stores went back one at a time, with
two clean syncs after each, and four saved files were lost.

**Cause.** `look_for_restores` in engine/src/upkeep/repair.rs returns at once if `is_resident`, and `watch_stores` looks
only hourly or after an outage that it has seen. docs/security.md says that a `sync` sweeps, and the known issues advise
one before `store add`.

**Fix.** A `sync` looks whether or not a daemon runs. A running admin also asks for the emptied epochs' markers between
its hourly looks: every minute, times the number of emptied epochs and of admins. What is left cannot be removed. A
store tells nobody that it was restored, so `done` is wrong until someone asks, and nobody does while every admin is
off. A backup taken in the midst of one piece's deletions and restored before that move ends is still found only by the
last look for late puts, or by `check --repair`.

**Cost.** A `sync` beside `run` makes the requests of one without. A space that has emptied an epoch asks each store
about two more gets a minute.

**Tests.** The case `sync-beside-run-skips-restored-store`, which failed before the fix, and the simulator's
`a_running_admin_sweeps_a_store_that_is_restored_without_an_outage_within_minutes`.
