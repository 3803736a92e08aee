# sync-never-sweeps-restored-store

**Found by.** The tester of revocation, a model.

**How it showed.** With no `run`, a store that came back from a backup was never swept, and `done` stayed false.

**Cause.** Only a running device looked at the markers.

**Fix.** `sync` does so too, on each store that answers promptly.

**Cost.** Once a space has had a revocation or a move, an admin's `sync` sends each store up to nine more gets, and one
for each revoked pickup. It does not refill a wiped store.

**Tests.** In `tests/cases`: `sync-never-sweeps-restored-store`.
