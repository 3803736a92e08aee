# A store that went back again during a lender's sweep kept a loan under `done`

- **Found by:** the simulator: `faults --lenders` 4102000361 at `1110c933`. A model traced it.
- **How it showed:** A store was restored twice, 38 s apart. The second backup held a place that a revoked device had borrowed. Every device said `done`,
  and that device's keys opened the blob.
- **Cause:** A lender keeps a set of the stores that it has to sweep, and took a store out as the sweep ended. It had noticed the second restore during the sweep, but
  the store was in the set already. The sweep of common objects numbers its restores, and this one did not.
- **Fix:** A sweep counts only if no store was found to have gone back while it ran. Otherwise it runs again.
- **Cost:** One more sweep in that case, which `done` waits for.
- **Left:** By reading, the lender's refill in `vault/mend.rs` ends in the same way. A second restore during it would leave that store short of vaulted copies until
  `cranny check --repair`. That was [fixed later](store-restored-exits-0-before-a-keepers-part.md).
- **Tests:** `a_store_that_goes_back_again_during_a_lenders_sweep_is_swept_again` in `crates/sim/tests/sim/races/lending/restores.rs`. It and the seed fail without the fix.
  It was not shown on the real program.
