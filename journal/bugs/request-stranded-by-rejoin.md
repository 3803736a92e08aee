# A remembered revocation never started after its device joined again

- **Found by:** the tester of revocation and membership, a model.
- **How it showed:** Every `sync` called it pending, for ever.
- **Cause:** It named the old slot, which the join replaced.
- **Fix:** The new slot takes over the old one's requests. Until then `status` says that the device was NOT
  REVOKED.
- **Cost:** None.
- **Tests:** `tests/cases/joining/request-stranded-by-rejoin.py`.
