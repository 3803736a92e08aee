# Two `lender on` at once made two vaults

- **Found by:** the tester of lenders, links and compaction, a model.
- **How it showed:** `status` listed both lenders, and each could serve only its own part.
- **Cause:** Each drew a new vault, and two open vaults were never merged.
- **Fix:** An appointment to a new vault is dropped once the chain has an open one, and the command joins that.
  Where there are two already, with different lenders, the younger is closed and emptied.
- **Cost:** A device that lent only from the younger vault needs `lender on` again.
- **Tests:** `tests/cases/vault/lenders-on-together-split-vault.py`, `tests/cases/upgrade/split-vault-of-earlier-release.py`;
  `crates/sim/tests/sim/races/lending/deeds.rs`.

The second case failed in CI, and in 10 of 80 runs after it. It took "a store holds under 1.5 times the file" for "the common copies
are gone". In those runs the released program had put the file in both vaults, so that never came true. The case now looks for the common
names themselves, and after the upgrade allows for exactly the blobs that the release stored twice. Such a spare place stays on
record, so emptying and compaction delete it; until then it costs its room.
