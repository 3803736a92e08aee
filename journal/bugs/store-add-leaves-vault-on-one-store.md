# `store add` left the vault on one store

- **Found by:** a tester of the fixes to the sweep of restored stores, a model.
- **How it showed:** A second store was added, and the command exited 0 with 27 kB of 3 MB on it.
- **Cause:** Only `store remove` waited for a lender.
- **Fix:** `store add` waits too, where the space had fewer than three stores.
- **Cost:** That needs a lender running, or the command run on one.
- **Tests:** `tests/cases/vault/store-add-leaves-vault-on-one-store.py`.
