# A clock that was once fast kept garbage for years

**Found by.** A tester, a model.

**How it showed.** After one `sync` with the clock a year ahead, no version of a file was freed.

**Cause.** The history period ran from that date, and a kept version keeps its descendants.

**Fix.** A compaction lowers such dates to the present.

**Cost.** One more pass over the catalogue in each compaction.

**Tests.** `tests/cases/compaction/fast-clock-once-keeps-garbage-for-years.py`.
