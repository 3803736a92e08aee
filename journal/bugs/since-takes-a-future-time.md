# `--since` took a time a few minutes ahead

**Found by.** The tester of a newsroom's daily use, a model.

**How it showed.** At 14:27, `exposure --since 14:30` reported no change.

**Cause.** Five minutes of slack for other clocks.

**Fix.** No slack: a time of day that is ahead means yesterday, and any other future moment is refused.

**Cost.** None.

**Tests.** The case `since-takes-a-future-time`; a unit test in `when.rs`.
