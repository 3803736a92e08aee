# A repeated `store remove` changes the keys each time, and may never say what it waits for

**Found by.** CI, on a busy machine.

**How it showed.** While a lender was away, `store remove --timeout 5s` said only that its time had run out, however often it was repeated. A delay of 24 ms in each `fsync` repeats that.

**Cause.** Each run asked for the removal anew, even once the chain had it. That made a new epoch, and the run waited for the last one's closing before it came to the lender.

**Fix.** A store that is removed already is not asked for again. The command only goes on with what is left, as `store add` does.

**Cost.** None.

**Tests.** `a_store_is_removed_only_once_a_lender_has_moved_the_vault_off_it`, which fails without the fix only on a slow machine.
