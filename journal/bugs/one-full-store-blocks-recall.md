# One full store blocked a recall

- **Found by:** the tester of lenders, links and compaction, a model.
- **How it showed:** With one store of three full, a revocation never reached `moved`.
- **Cause:** The lender wanted every new copy before it deleted the old ones, which would have made the room.
- **Fix:** A quorum is enough, as for any move. The lender remembers the blob, and puts the last copy once the store
  takes it.
- **Cost:** A vaulted blob can have two copies of three until then.
- **Tests:** `tests/cases/stores/one-full-store-blocks-recall.py`.
