# repair-exits-0-with-copies-missing

**Found by.** The tester of the operator's tools, a model. That one failed put fails a whole repair was noted in
[replaying the program](../replaying-the-program.md).

**How it showed.** A store refused the large puts of a repair, which exited 0. Conversely, one put that failed by chance
failed the repair.

**Cause.** Pickup shares were added to `repaired` and not to `bad_copies`. Each object was tried once.

**Fix.** Shares count in both. An object that is not whole is tried up to three times.

**Cost.** A store that refuses puts makes a repair three times as long.

**Tests.** In `tests/cases`: `repair-exits-0-with-copies-missing`. In the simulator:
`disks_are_replaced_in_turn_though_a_repairs_puts_fail_now_and_then`.
