# A restored store brought back keys that `travel` or `passphrase` had destroyed

- **Found by:** the tester of the operator's tools. Testers are models.
- **How it showed:** in a space of two stores, a backup of the home fetched later files, and a repair even gave its
  pickup a parity.
- **Cause:** nothing recorded that a pickup was destroyed on purpose.
- **Fix:** the device announces each such ticket again with a lease of zero, which no space can have. Sweeps delete
  those shares, and repairs skip them. A new kind of fact would have stopped older programs, and a sealed mark would not
  show to a member that comes back.
- **Cost:** one manifest, and one get for each retired share in each sweep. If the log refuses the manifest, the keys
  are destroyed all the same and the command says what is not covered.
- **Tests:** `restored-store-undoes-travel`, `restored-store-undoes-passphrase` in `tests/cases`.
