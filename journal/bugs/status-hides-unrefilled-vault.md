# status-hides-unrefilled-vault

**Found by.** The tester of the core under load, a model.

**How it showed.** A store came back empty under a running lender. `status` warned for a few seconds, and was then
clear, while the store had none of the vaulted blobs. Three disks were replaced in turn, each after `status` had been
clear for 25 s, and all six vaulted files were lost.

**Cause.** `mark_store` notes the store as depleted. No warning read that, and the refill waited for the next
inspection, up to five minutes.

**Fix.** A depleted store is a shortfall in the lender's `status`, and its refill is due at once.

**Cost.** None. Only a lender can know, so an admin that does not lend still says nothing of the vault's copies.

**Tests.** `tests/cases/vault/status-hides-unrefilled-vault.py`, which failed before the fix.
