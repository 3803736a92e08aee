# `compact` freed nothing in a full vault

- **Found by:** the tester of lenders, links and compaction, a model.
- **How it showed:** With full stores and 6 MB of vaulted garbage, `compact` deleted nothing and no save went
  through.
- **Cause:** Making room deleted only common names. A vault's places went after a statement, which needs a put.
- **Fix:** A lender that makes room deletes the garbage's places on that store too.
- **Cost:** More deletions when a lender makes room. Not measured.
- **Tests:** `tests/cases/vault/compact-frees-nothing-in-full-vault.py`.
