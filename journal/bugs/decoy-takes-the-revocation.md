# A name that fitted two devices was settled by preference

- **Found by:** the tester of revocation and membership, a model.
- **How it showed:** A decoy took a revocation, `undo` deleted the replacement laptop's work, and `role`
  promoted a colleague's laptop.
- **Cause:** The look-up preferred devices that were not revoked, and not this one.
- **Fix:** Two tags are two devices, and the name is refused with every id of each. Only what a command cannot
  act on is left out: revoked devices for `role`, and for `revoke` this device, where no fuller name would
  tell it from its namesake.
- **Cost:** After a device was replaced under the same name, `revoke`, `exposure` and `undo` need ids.
- **Tests:** `tests/cases/revoke/decoy-takes-the-revocation.py`, `tests/cases/history/undo-hits-the-replacement.py`,
  `tests/cases/revoke/role-picks-colleagues-namesake.py`; `crates/cli/tests/cli/naming.rs`.
