# A sweep beside a lender's called vaulted files lost

**Found by.** A tester, a model.

**How it showed.** After one store of three was restored, `store restored` kept exiting 1 on an admin that does not lend, and named a whole file.

**Cause.** Its sweep saw an old common copy, which the lender's sweep then deleted. It noted a loss without regard to the vault, and nothing asked again.

**Fix.** A sweep notes no loss for a blob that a vault or a bundle may hold. `check` and `store restored` ask the vault again for each remembered loss.

**Cost.** A loan for each vaulted blob that is remembered as lost.

**Tests.** `tests/cases/vault/sweep-beside-a-lenders-calls-vaulted-files-lost.py`.
