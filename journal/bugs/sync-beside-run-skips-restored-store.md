# sync-beside-run-skips-restored-store

**Found by.** The tester of the operator's tools, a model.

**How it showed.** After `done`, a store was rolled back with no request failing. The admin, whose daemon was running,
ran `sync` three times. Each exited 0 with no warning, `revoke` said `done`, and the lost laptop's keys opened a
document. With the daemon stopped, one `sync` swept the store. In another run three stores went back one at a time, with
two clean syncs after each, and four saved files were lost.

**Cause.** `look_for_restores` in engine/src/upkeep/repair.rs returns at once if `is_resident`, and `watch_stores` looks
only hourly or after an outage that it has seen. docs/security.md says that a `sync` sweeps, and the known issues advise
one before `store add`.

**Fix.** It is open.

**Tests.** In `tests/cases`: `sync-beside-run-skips-restored-store`, which is expected to fail.
