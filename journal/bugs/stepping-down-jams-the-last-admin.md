# A wish that could not be met stopped every rotation

- **Found by:** the tester of revocation and membership, and the tester of the operator's tools, a model.
- **How it showed:** After a refused step-down or store removal, that admin's revocations never got past `cut
  off`.
- **Cause:** The wish stayed, and went into every record that the admin proposed.
- **Fix:** Wishes are reviewed whenever the chain changes, and those that would leave no admin or no store are
  dropped. The command says that another change came first.
- **Cost:** None.
- **Tests:** `tests/cases/revoke/stepping-down-jams-the-last-admin.py`,
  `tests/cases/stores/refused-store-remove-stops-the-admin.py`; `crates/sim/tests/sim/wishes.rs`.
