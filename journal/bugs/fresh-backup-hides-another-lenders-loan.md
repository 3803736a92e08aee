# fresh-backup-hides-another-lenders-loan

**Found by.** An admission in the project's own records, shown on the real programs by a developer, a model.

**How it showed.** One lender lent and went off, and the stores went back to a backup from just before. The other lender said `done` and
`moved` with the loan in place.

**Cause.** A lender knows a restore by its markers, which it raised only every five minutes.

**Fix.** Each lender reads the knock anyway. While that shows a call to another lender, it raises its markers on the home stores every S + 2 s.

**Cost.** With two lenders or more, nine requests in that time while anyone borrows.

**What is left.** No lender that is online has raised a marker between the backup and the restore, and the one that lent is off or has gone
back too. The stores and every running device are then exactly as if there had been no loan, so no protocol can tell. So `done`
[waits for every lender](../stores-that-go-back.md). A lender that returns with its record recalls the loan.

**Tests.** `tests/cases/vault/fresh-backup-hides-another-lenders-loan.py`. `crates/sim/tests/sim/races/lending/copies.rs` has the same, and a test of the rest.
