# `revoke` decided on the list of devices on its disk

- **Found by:** the tester of revocation and membership, a model.
- **How it showed:** It said `done` about last year's laptop of the same name, cut off the only admin, or
  locked out a colleague on a role that it no longer had.
- **Cause:** It caught up only if the name matched nobody, and recorded the revocation before catching up.
- **Fix:** Every space reads its news before a name is settled or a role is checked, in the command and when a
  request is handed over. After a full catch-up, a namesake that turns up keeps `done` from being said. A
  requester that is demoted later is told that an admin must ask. See [the design](../settling-names.md).
- **Cost:** One reading of the logs before the cut-off begins, for 6 s at most.
- **Tests:** `tests/cases/revoke/revoke-name-hits-old-entry.py`, `tests/cases/revoke/revoke-leaves-no-admin.py`,
  `tests/cases/revoke/demoted-admin-revoke-never-ends.py`; `crates/cli/tests/cli/naming.rs`.
