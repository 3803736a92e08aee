# An emptied vault still held an upload

- **Found by:** the simulator: the thief's seed 40222849 at `18e69dc`.
- **How it showed:** A vault that was turned off counted 4 kB.
- **Cause:** The device that emptied it lacked part of the history, which came back later. Nobody looked at an
  emptied vault again, so that upload stayed in it, out of readers' reach and within the lost lender's.
- **Fix:** A lender notes each upload whose places it first hears of once the vault is closed, and empties those
  too.
- **Cost:** A note and its deletions for each such upload.
- **Tests:** `a_vaulting_that_is_heard_of_only_after_the_emptying_is_emptied_too` in the simulator.
