# A lender with no key was counted on

- **Found by:** the tester of lenders, links and compaction, a model. The simulator met it in seeds 881001558 and
  881009031 at `7115df5`, and 40048368 and 40063473 at `18e69dc`.
- **How it showed:** After a `lender on` that gave up, or a disk restored to before it, revocations waited for good
  and nothing asked for the kit. A former lender that was appointed again counted as having the key, and the last
  real one resigned to it.
- **Cause:** An appointment outlived the key. Any word ever given counted as proof of the key, and in a closed vault
  the bare appointment did.
- **Fix:** Only a word from after the latest appointment counts, and whoever empties a vault gives one first. A
  device that is appointed and has no key resigns by itself, and at `lender off`. A recall does not wait for the
  ledger of one that never spoke.
- **Cost:** A lender gives one more word before it empties a vault.
- **Tests:** `tests/cases/vault/unfinished-lender-on-blocks-revocations.py`,
  `tests/cases/vault/former-lender-counts-without-its-key.py`; `crates/sim/tests/sim/races/lending/deeds.rs`.
