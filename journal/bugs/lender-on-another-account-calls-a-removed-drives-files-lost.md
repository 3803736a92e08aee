# A lender on another account called a removed drive's files lost

**Found by.** A tester, a model.

**How it showed.** `store remove` said that a drive was emptied and that no store had a film, while that drive held the only copy.

**Cause.** The check that a URL leads to the space's store ended with the common move. A vault leaves the store only after that.

**Fix.** A lender goes on checking for as long as a vault may use the store. It knows the store by its count there, or else by a vaulted blob.

**Cost.** The removal waits until the lender's way to the drive is mended.

**Tests.** `tests/cases/vault/lender-on-another-account-calls-a-removed-drives-files-lost.py`.
