# running-backup-misses-its-forward

**Found by.** A dense sweep of the simulator (`faults` 774000199 at a48eb19e), read by a developer, a model.

**How it showed.** A device was restored from a backup a second after its pickup had moved. It opened on the old shares,
which then went. It saw no more news until it was restarted.

**Cause.** The new [forwards](../forwards.md) were followed only at a start.

**Fix.** Every renewal of the lease that finds shares gone looks for a forward.

**Cost.** One get for each store that lacks a share, in a renewal that has failed anyway.

**Tests.** `restores::a_backup_that_starts_just_before_its_outgrown_pickup_goes_follows_the_forward` in the simulator.
