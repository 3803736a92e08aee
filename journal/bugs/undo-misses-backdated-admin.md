# A stolen admin's archive backdated its own edits

**Found by.** The tester of revocation. The recovered device was a tester's lead, which a fixer reproduced. All are models.

**How it showed.** With its clock set back, the thief edited a file and changed the keys. On a device that had been off, or was recovered
afterwards, `undo` exited 0, named nothing and left the edit.

**Cause.** Such a device takes the archive's date of first sight, and the thief had written that archive. So the closer was the witness of its own
changes.

**Fix.** A layer's uploads name their owner. A device that was in before dates that owner's own changes by its own clock, as it would from the
log. On one that came after the loss, a lost admin's change that was "first seen" as it was made is in doubt, like those that it reads in the logs.
Nothing can tell it from honest work, so it is named and not undone.

**Cost.** An honest change that a sleeper first reads in its author's own archive, after the moment, is undone too, unless `--trust-its-clock` is
given. On a newcomer `undo` may name all of that admin's files, and `--distrust-its-clock` takes them all back. A thief with a changed program can
still write any date into an archive, so run `undo` on an older device if there is one.

**Tests.** The cases `undo-misses-backdated-admin` and `undo-after-recover-misses-backdated-admin`.
