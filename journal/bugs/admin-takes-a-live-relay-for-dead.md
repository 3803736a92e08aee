# An admin takes a live relay for dead among quick changes of keys

**Found by.** A model, when an unrelated request moved the simulator's random numbers. A build from before format 4 fails too, on 4 of 40 seeds.

**How it showed.** With new keys every 2 s and every answer as stale as it may be, the rotating admin became a needless relay.

**Cause.** A reader looks for a relay under the former keys for 2S + E, here 10 s. But each new epoch made it forget those that were closed, and the admin closes one after 7 s.
A relay's board can show later than that. In a trace of seed 31, two boards in a row lay in epochs that the admin had just forgotten.

**Fix.** A closed epoch is read until its time is up. That time, which bounds what a revoked device can forge, is unchanged.
A longer time, or a board at every change of keys, would cost more requests, and neither was needed.

**Test.** `relays_and_readers_in_different_epochs_keep_in_touch`, unchanged. `SCRIPT_SEEDS=31..32` failed without the fix. Seeds 0 to 119 passed with a trial of it that kept every former epoch for its time.
The fix keeps only closed ones, so that a branch which is given up is still left at once.
