# A stolen admin's archive backdated its own edits

**Found by.** The tester of revocation, a model.

**How it showed.** With its clock set back, it edited a file and rotated. A device that was off took the archive's
date of first sight, and `undo` found nothing.

**Cause.** The closer was taken as the witness of its own changes.

**Fix.** A layer's uploads name their owner. A device that was in before dates that owner's own changes by its own
clock, as it would from the log.

**Cost.** An honest change that a sleeper first reads in its author's own archive, after the moment, is undone too,
unless `--trust-its-clock` is given.

**Tests.** The case `undo-misses-backdated-admin`.
