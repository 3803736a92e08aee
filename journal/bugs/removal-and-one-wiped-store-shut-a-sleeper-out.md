# A removal and one wiped store shut a sleeping device out

**Found by.** The tester of the last fixes, a model.

**How it showed.** An admin replaced one of three homes while a laptop was off, and kept the old store running. Another home was
wiped, and `check --repair` exited 0. The laptop then said that the stores no longer hold its keys, and needed a new invite. With
that home only out, it could not sync. Before 0ca49a12 it synced in both cases.

**Cause.** `vacate_store` deletes the share of a pickup that is still in use, as long as two others are there. Both are then
needed, until that device runs and moves its pickup.

**Fix.** The clearing of removed stores was taken back.

**Cost.** [A removed home holds `done` up](removed-home-holds-every-done.md) again.

**Tests.** The case of this name, which failed before the fix.
