# sleeper-saves-as-its-restored-store-is-swept

**Found by.** The tester of known issues, a model.

**How it showed.** A laptop woke during the sweep of its only home, saved a file there, and left with `travel`. No device had the file.

**Cause.** The sweep read the logs once, while the marker still let the laptop save.

**Fix.** It [reads them again](../stores-that-go-back.md#sleepers-on-a-restored-store) after the marker has gone and the leases have ended. Deleting the marker first would have been simpler, but it is the sign by which another admin finds an interrupted sweep.

**Cost.** Such a sweep takes two drains longer, and goes over the names twice.

**Tests.** `tests/cases/restores/sleeper-saves-as-its-restored-store-is-swept.py`.
