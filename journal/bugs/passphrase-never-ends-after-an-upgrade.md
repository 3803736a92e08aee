# passphrase-never-ends-after-an-upgrade

**Found by.** A tester of the latest fixes, which is a model.

**How it showed.** In a space from format 1 whose admin only ran `sync`, a member's `passphrase` exited 75 every time, and said
that its disk could still open the space.

**Cause.** engine/upkeep/mod.rs `owes_work` leaves a former epoch open at every `sync`, and no pickup moves while it is. That is what
remains of `passphrase-never-ends-under-admin-who-syncs`.

**Fix.** None yet. An admin's `cranny run` ends it.

**Tests.** In `tests/cases`: `passphrase-never-ends-after-an-upgrade`.
