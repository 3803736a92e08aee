# A bundle took young files into the vault

**Found by.** A tester, a model.

**How it showed.** With `--after 100s`, a file of 30 s needed a lender.

**Cause.** A bundle counted as old once any member was.

**Fix.** It is as young as its youngest member.

**Cost.** Its older members stay common for that long.

**Tests.** `tests/cases/vault/bundle-takes-young-files-into-the-vault.py`.
