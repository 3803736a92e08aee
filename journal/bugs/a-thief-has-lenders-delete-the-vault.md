# A stolen admin had lenders delete the vault

**Found by.** An admission in the project's own records. A developer, a model, showed it in the simulator.

**How it showed.** The thief said that a vaulted blob was freed, or that a bundle held it. Or it deleted a file and dropped its history. The lender then deleted the only copy.

**Cause.** The gate for deletions took any admin's saved record as a proof.

**Fix.** At a vault's place the gate now needs the lender's own ruling. The lender spares a blob that a kept version needs, or one that was dropped within its own history period, and it reads a bundle
before it believes in it. After an admin's revocation, or at `check --repair`, it lists those versions again and repacks the present files. [The options](../forged-data.md#the-vault).

**Cost.** A lender reads its catalogue once more before it deletes. One that saw a version superseded later than the compactor frees its room that much later. In a space with a vault, each device keeps such
a version's record for as long. The history that the thief dropped comes back only on lenders, so `undo` and `restore` run there. A lender of an earlier release still deletes.

**Tests.** `crates/sim/tests/sim/forgeries/garbage.rs`. The stock program signs no such records, so there is no case.
