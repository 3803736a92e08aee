# A former lender's `done` waited beside a running lender

**Found by.** A tester, a model.

**How it showed.** After `lender off` on one device and `lender on` on the next, revoking the first waited for "a lender".

**Cause.** Only the former lender had the key of the emptied vault, so nobody could say that it is empty.

**Fix.** `lender on` takes on every earlier vault. For a lender that an earlier release turned on, `revoke` points to `status`, which asks for the kit.

**Cost.** A new lender looks once for the places of each emptied vault.

**Tests.** `tests/cases/vault/former-lenders-done-waits-beside-a-running-lender.py`.
