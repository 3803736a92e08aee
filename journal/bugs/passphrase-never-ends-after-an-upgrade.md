# passphrase-never-ends-after-an-upgrade

**Found by.** A tester of the latest fixes, which is a model.

**How it showed.** In a space from format 1 whose admin only ran `sync`, a member's `passphrase` exited 75 every time, and said
that its disk could still open the space.

**Cause.** engine/upkeep/mod.rs `owes_work` leaves a former epoch open at every `sync`, and no pickup moves while it is. That is what
remains of `passphrase-never-ends-under-admin-who-syncs`.

The same rule left the closing to the issuer of the newest epoch, so one that stayed away stopped every move too.

**Fix.** Any `sync` but the one that upgrades closes a former epoch like any other. Another admin notes when it first finds epochs open, and
takes the closing over at a `sync` five minutes later. Waiting for its turn within a `sync` could outlast every `--timeout`.

**Cost.** An admin's second `sync` after an upgrade takes a drain. A takeover changes the keys, and moves nothing. One more row in the database.

**Tests.** The case of this name and `absent-issuer-blocks-every-pickup-move`, which failed before the fix.
