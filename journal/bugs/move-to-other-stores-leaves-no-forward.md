# move-to-other-stores-leaves-no-forward

**Found by.** The tester of stores, backups and upgrades, a model, by reading the code of forwards.

**How it showed.** A space moved to a new store while a laptop was off. After the laptop's next `sync`, its backup said that the stores no
longer hold its keys, though the old store was still running.

**Cause.** `forward_stores` takes only the stores that both pickups use, and the old pickup is destroyed even if there is none.

**Fix.** With no store in common, the forward goes on the old homes that answer.

**Cost.** One small object for each such device stays on a removed store. The backup opens only while that store runs.

**Tests.** The case of this name, which failed before the fix.
