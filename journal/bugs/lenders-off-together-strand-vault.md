# Commands left a vault with no lender

- **Found by:** the tester of lenders, links and compaction, a model. The demotion was one of its leads, and stopped
  the simulator's seeds 40047918, 40064876, 40067904 and 40222149 at `18e69dc`.
- **How it showed:** `lender off` on both lenders at once exited 0 twice and destroyed both keys. So did one `lender
  off` when the other lender's disk had been restored. `role` demoted the last lender.
- **Cause:** Each command judged by what it had read before its rotation, and took a lender's old words for proof of
  its key.
- **Fix:** A resignation or a demotion is dropped as soon as the chain shows that no other lender would stay, so it
  is decided only while one does. `lender off` then closes the vault instead. It resigns only once another lender
  has answered it, and `role` refuses to demote the last.
- **Cost:** `lender off` needs another lender running, unless it is the last.
- **Tests:** `tests/cases/vault/lenders-off-together-strand-vault.py`,
  `tests/cases/vault/lender-off-leaves-vault-to-restored-lender.py`, `tests/cases/vault/demoting-last-lender-strands-vault.py`;
  `crates/sim/tests/sim/races/lending/deeds.rs`.
