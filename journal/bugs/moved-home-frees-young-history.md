# moved-home-frees-young-history

**Found by.** The tester of the operator's tools, a model.

**How it showed.** Three versions were saved under a clock that was 60 days behind. The home was then used on a machine
with the right time that had been up for 45 days. `compact` deleted the two earlier versions, which were seconds old. An
admin's `run` compacts by itself.

**Cause.** `Calendar::observe` in engine/src/state/calendar.rs takes any new boot id for a reboot of the same machine,
and ends the gap at `now.wall - now.steady`. So all of the new machine's time since boot counts as borne out, although
that boot began before the last reading was taken.

**Fix.** It is open.

**Tests.** In `tests/cases`: `moved-home-frees-young-history`, which is expected to fail.
