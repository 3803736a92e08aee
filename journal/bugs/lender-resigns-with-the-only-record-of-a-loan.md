# A lender resigned with the only record of a loan

**Found by.** An admission in the project's own records, shown in the simulator by a developer, a model. The real program was not tried.

**How it showed.** One lender lent while the other was off, and every store went back to just before that. The first then resigned. The other revoked the borrower, and said `done` with the loan in place.

**Cause.** [So fresh a backup shows in no count](fresh-backup-hides-another-lenders-loan.md). `done` waits for every lender for that reason, but not for one that has resigned and dropped its key.

**Fix.** Before it resigns, a lender asks the homes for each entry of its ledger, and puts back those that are gone.

**Cost.** One read for each entry, once.

**What is left.** A restore after that look, with no count raised since its backup, is one that nobody remembers. So is one of the lender's disk along with the stores.
The disks and stores are then just as if there had been no loan, and a rule that ever says `done` says it there. To do without a lender is the user's word that its record is not needed.
Two images of a running lender can overwrite each other's entry, as they can [a save](../resumed-images.md). No fix for that was tried here.

**Tests.** In `crates/sim/tests/sim/races/lending/copies.rs`: `a_lender_that_resigns_leaves_the_record_of_a_loan_that_the_stores_had_lost`, and the two `limit_` tests.
