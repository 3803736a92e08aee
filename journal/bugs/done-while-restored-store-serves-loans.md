# `done` was shown while a restored store served the vault

- **Found by:** the simulator: seeds 40046312, 40063011 and 40067635 at `18e69dc`, and 881002759 at `7115df5`.
- **How it showed:** A store was restored from a backup, and a revoked device's keys opened vaulted blobs or ledgers
  on it, under `done`.
- **Cause:** A device that does not lend swept the common names and went by lenders' old words. A lender's sweep
  passed over the stores that the vault had left, and a new lender took a store with no marker of its own for clean.
- **Fix:** Whoever finds a restored store counts only words of later epochs, and an admin begins one. The last
  lender of an emptied vault speaks again after each closing, and the kit can appoint another. A sweep covers every
  place that was given up, and a lender sweeps each store as it first marks it. [The
  vault](../vault.md#restored-stores) has the options.
- **Cost:** After a restore, `done` waits for a lender or the former one, and up to three changes of keys. A lender
  reads and puts a marker on each store every five minutes. A new lender first asks for every place that the vault
  has left.
- **Tests:** `tests/cases/vault/done-while-restored-store-serves-loans.py`;
  `crates/sim/tests/sim/races/lending/restores.rs`.
