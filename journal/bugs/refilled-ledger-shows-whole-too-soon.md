# refilled-ledger-shows-whole-too-soon

**Found by.** The simulator's checker of `done`, in the test of [fresh-backup-hides-another-lenders-loan](fresh-backup-hides-another-lenders-loan.md).

**How it showed.** A lender came back and refilled its ledger. The other said `done` seconds later, with a loan in place.

**Cause.** A ledger's first entry says that a store has them all, and was put right after the others. A stale store can show it before them.

**Fix.** The lender waits S before it puts the first entry back.

**Cost.** S for each home store that has lost a ledger.

**Tests.** `a_backup_from_seconds_before_a_loan…` in `crates/sim/tests/sim/races/lending/copies.rs`.
