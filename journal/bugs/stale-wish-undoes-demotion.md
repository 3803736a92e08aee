# An old promotion undid a later demotion

- **Found by:** the tester of revocation and membership, and the tester of the operator's tools, a model.
- **How it showed:** A `role` that had timed out, or came back with a backup, made a read-only device an admin
  again.
- **Cause:** A wish had no base, and went only when this admin's own epoch met it.
- **Fix:** Each wish records how long the chain was. It lapses once a later record sets that role, or demotes
  its author.
- **Cost:** One more row in the database. Of two admins who change one thing at once, the second must ask
  again.
- **Tests:** `tests/cases/revoke/stale-wish-undoes-demotion.py`,
  `tests/cases/restores/restored-admin-repeats-old-promotion.py`; `crates/sim/tests/sim/wishes.rs`.
