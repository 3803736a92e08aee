# `store` commands worked from an old description

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** `store remove` published a cancelled credential to the whole space. A demoted admin's
  `store credential` exited 0 and changed nothing.
- **Cause:** They did not catch up, wrote back the whole description, and took "no work owed" for success.
- **Fix:** They read the news first, and check the outcome. The engine keeps of a wish only what it changed of
  the description that it was based on.
- **Cost:** One reading of the logs before the cut-off begins, for 6 s at most.
- **Tests:** `tests/cases/credentials/store-remove-brings-back-cancelled-credential.py`,
  `tests/cases/revoke/demoted-admin-store-change-reports-success.py`; `crates/sim/tests/sim/wishes.rs`.
