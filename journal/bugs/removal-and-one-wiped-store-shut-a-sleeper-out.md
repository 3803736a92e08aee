# A removal and one wiped store shut a sleeping device out

**Found by.** The tester of the last fixes, a model.

**How it showed.** An admin replaced one of three homes while a laptop was off, and kept the old store running. Another home was
wiped, and `check --repair` exited 0. The laptop then said that the stores no longer hold its keys, and needed a new invite. With
that home only out, it could not sync. Before 0ca49a12 it synced in both cases.

**Cause.** `vacate_store` deletes the share of a pickup that is still in use, as long as two others are there. Both are then
needed, until that device runs and moves its pickup.

**Fix.** A removed store is cleared only once every device has left it.

**Cost.** Until then [it holds `done` up](removed-home-holds-every-done.md) if it is off.

**Tests.** The case of this name, which failed before the fix.
