# A move deleted the only copy of a vaulted file

- **Found by:** a tester of the fixes to the sweep of restored stores, a model.
- **How it showed:** The one store of a space was restored to before a file's vaulting. The next move deleted the
  common copy, and the file was lost.
- **Cause:** The lender went by its own note of the put, and the move by the lender's old statement (against I6).
- **Fix:** The lender asks for the pieces that an earlier pass has put before it says `Vaulted`. On finding a store
  restored, it puts again what still has a first copy. A move deletes first copies only on a lender's word from
  after its closing, and otherwise carries them.
- **Cost:** One more get for each vaulted blob. A move with first copies to delete waits for the lender's word:
  about S, and 20 s + 3S if no lender runs. What it then carries is vaulted again.
- **Tests:** `tests/cases/vault/lender-vaults-what-a-restore-took.py`,
  `tests/cases/vault/lender-vouches-for-what-a-restore-took.py`.
