# travel-cannot-finish-once-a-restore-takes-its-farewell

**Found by.** The simulator: `faults` 4005000012, which fails at `cf04aa18` too. A model read the narration, and wrote a script with the same faults.

**How it showed.** One of three homes was silent as a device began its last deletions, and another went back to a backup during them. The device never finished leaving.

**Cause.** The first home got no farewell, and the second lost its own. The device deleted its shares on both all the same. With neither a share nor a
farewell there, it cannot tell those places from empty mount points. It says so, and names `--offline` and a revocation as the way on.

**Fix.** If the read-back finds a share again, the farewell is put again before that share is deleted a second time.

Putting it before every deletion was rejected. A refilled mount point can have a mended share, and would get the farewell that the look has just refused it.

**Tests.** `a_traveller_finishes_if_one_home_misses_its_farewell_and_another_loses_it` in `crates/sim/tests/sim/traced.rs`, which failed before the fix.
