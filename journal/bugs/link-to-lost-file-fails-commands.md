# A link to a lost file failed other work

- **Found by:** the simulator: the thief's seed 886004493 at `7115df5`.
- **How it showed:** `lender off` failed for good with "no store holds a good copy".
- **Cause:** A link could not be renewed, and that duty's failure ended every command that runs the duties.
- **Fix:** Like one that waits for a lender, such a link holds up nothing else. `status` shows the trouble.
- **Cost:** Such a link's trouble no longer shows in a command's exit status.
- **Tests:** `crates/sim/tests/sim/races/lending/deeds.rs`.
