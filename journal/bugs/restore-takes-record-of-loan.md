# A loan went unrecalled because restored stores had lost its record

- **Found by:** reading the design, which stated it as a limit.
- **How it showed:** A second lender lent and went off, and the home stores were restored. The first said `done`
  with the loan in place.
- **Cause:** A ledger's first entry shows that a store was not wiped, and a backup has that entry too.
- **Fix:** A lender that finds its marker old deletes the other ledgers' first entries there. The recall then waits
  for their owners, or closes the vault if they lend no more.
- **Cost:** A backup from the last five minutes shows no old marker, and two copies of a lender can still overwrite
  each other's entry.
- **Tests:** `crates/sim/tests/sim/races/lending/restores.rs`.
