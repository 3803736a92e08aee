# The look for late puts was never made, or made too early

**Found by.** The tester of moves, a model.

**How it showed.** A put that landed seconds after `done` stayed readable for good, if the finishing admin left with `travel` or ran one `sync` with a wrong clock.

**Cause.** Only that admin owed the look, and any difference of 16 minutes between wall times ended the debt.

**Fix.** Every admin owes it for every emptied epoch, also one that is appointed later. A look ends the debt only if the run's own clock has measured the time, or it is the second by the wall clock. A clock that goes back starts it anew.

**Cost.** Each admin repeats the full look once, or twice if it is not running. A new admin does so for all earlier moves.

**Tests.** `nobody-makes-the-last-look-after-travel`, `clock-step-spends-the-last-look`, and a unit test in `revocation/latecomers.rs`.
