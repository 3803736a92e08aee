# copies-of-a-lender-lose-a-loan

**Found by.** An admission in the project's own records, shown by a developer, a model.

**How it showed.** Two copies of a lender recorded two loans at one position of the ledger. Or one came back with entries that no store had
taken, and put them over its copy's. `done` then passed the overwritten loan by.

**Cause.** A ledger entry was put with no look for a copy, and a lender read its own ledger only beyond the entries that it held.

**Fix.** A loan counts only under the lease on the [seat](../copies.md#the-seat), as a save does. A lender reads its ledger from its last entry
that says anything, and keeps the union of what it and the stores have at each position.

**Cost.** Up to four more gets for each round of loans.

**What is left.** Two images of a running lender can still overwrite each other's entry. Revoking that device empties the vault.

**Tests.** `crates/sim/tests/sim/races/lending/copies.rs`, and `tests/cases/vault/returning-lender-overwrites-its-copys-loan.py`.
