# A second lender left the first one's copies in the vault

**Found by.** A model, from a test that timed out.

**How it showed.** Two lenders vaulted the same files, and the stores held them twice for good.

**Cause.** A place depends on the epoch. A lender knows only of its own puts, so after a change of keys it puts the blob again.

**Fix.** A lender that has put a blob deletes its earlier places, once it is vaulted and their epochs are closed.

**Cost.** One read of each such blob.

**Tests.** `tests/cases/vault/second-lender-leaves-the-firsts-copies-in-the-vault.py`.
