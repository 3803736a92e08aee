# An admin that does not lend said nothing of a vault's missing copies

**Found by.** An admission in the project's own records, shown on the real programs by a developer, a model.

**How it showed.** A store got a new disk while the lender was off. Another admin refilled it, and its `status` was clear while the vault had no copy there.

**Cause.** Only the lender's own notes raised the warning.

**Fix.** An admin that has found a store gone back warns until a lender has spoken since.

**Cost.** None.

**Tests.** `tests/cases/vault/admin-that-does-not-lend-hides-a-vaults-missing-copies.py`.
