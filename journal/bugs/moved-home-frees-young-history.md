# moved-home-frees-young-history

**Found by.** The tester of the operator's tools, a model.

**How it showed.** Three versions were saved under a clock that was 60 days behind. The home was then used on a machine
with the right time that had been up for 45 days. `compact` deleted the two earlier versions, which were seconds old. An
admin's `run` compacts by itself.

**Cause.** `Calendar::observe` took any new boot for a reboot of the same machine, and counted all the time since that
boot, although it had begun before the last reading.

**Fix.** Only time between two readings of one boot counts in full.

**Cost.** The time between a boot and the first command after it counts as time switched off, so old versions may be
freed that much later.

**Tests.** `tests/cases/compaction/moved-home-frees-young-history.py`, which failed before the fix, and
`another_machines_time_since_boot_proves_nothing`.
