# `travel` removed the files and then could not destroy the keys

- **Found by:** the tester of the operator's tools. Testers are models.
- **How it showed:** with a removed home store switched off, the space stayed half removed.
- **Cause:** the check beforehand asked only the present pickup's stores.
- **Fix:** it asks those of every pickup that the device has had.
- **Cost:** `travel` waits for such a store, or for `store destroyed`.
- **Tests:** `travel-removes-files-but-keeps-keys` in `tests/cases`.
