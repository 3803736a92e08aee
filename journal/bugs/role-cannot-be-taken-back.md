# `role` could not take back a change that waited

- **Found by:** the tester of revocation and membership, a model.
- **How it showed:** `role ... writer` made the device an admin.
- **Cause:** The command recorded nothing if the device had that role already.
- **Fix:** It replaces the wish that waits. The rotation still happens, since a ballot for the old wish may be
  under way. `store add`, `remove` and `credential` take each other back in the same way.
- **Cost:** A rotation that may change nothing.
- **Tests:** `tests/cases/revoke/role-cannot-be-taken-back.py`; `crates/sim/tests/sim/wishes.rs`.
