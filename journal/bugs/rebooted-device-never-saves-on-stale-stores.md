# rebooted-device-never-saves-on-stale-stores

**Found by.** A tester of recent fixes, a model.

**How it showed.** The stores turned 8 s stale, where 1 s was declared. A laptop that then booted never saved again. `status` said
`queued` and gave no cause. Before the seat, its file arrived in 15 s.

**Cause.** engine/logs/seat.rs `contest_seat` reads its mark back after 2S + 3 s and finds the device's own earlier one. It takes that
for a loss of the seat, puts a higher mark, and so is one behind for ever.

**Fix.** Each time that a run finds a lower mark than its own, it doubles its wait, up to 64 times the first.

**Cost.** A copy whose mark a twin has overwritten with a lower one waits longer too.

**Tests.** The case of this name, which failed before the fix.
