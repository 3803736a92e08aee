# A revoked laptop came in by an old pairing offer

**Found by.** The testers of revocation and of a newsroom's daily use, both models.

**How it showed.** Another admin revoked a paired laptop. The desk's next `sync` or `run` let it into a space that it
had offered before.

**Cause.** Each space admitted joiners beside the task that ended ties, and did not ask the others.

**Fix.** The [gate](../admission-gate.md) opens the other spaces and reads their news first. An offer waits while the
space that carries its tie cannot be read.

**Cost.** As for [the gate](revoke-admits-its-own-target.md).

**Tests.** The cases `revoked-laptop-takes-up-offer` and `revoked-laptop-let-in-by-old-offer`.
