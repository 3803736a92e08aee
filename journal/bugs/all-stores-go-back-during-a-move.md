# all-stores-go-back-during-a-move

**Found by.** The testers of known issues and of moves, each, a model.

**How it showed.** Stores went back to a backup just before a deletion, which then hit the only copy: in a move on three stores, in a sweep, and after a rescue. On a sole store, a new copy that was cut short released the escrow.

**Cause.** Only a move on a sole store kept the blob meanwhile, and it let go as soon as any bytes were served.

**Fix.** All of these delete through [the gate](../deletion-gate.md). Litter now names its blob, in a table of its own.

**Cost.** That of [the gate](../deletion-gate.md).

**Tests.** In `tests/cases`: `all-stores-go-back-during-a-move`, `second-restore-during-a-sweep-deletes-only-copies`, `rescue-deletes-the-restored-copy`, `cut-short-copy-releases-the-escrow`, `move-deletes-on-puts-that-were-dropped` and `mover-with-little-disk-finishes`.

**A regression.** CI found that the second restore lost the photos again once a sweep waited out a drain. That restore had taken the newest commit, and the sweep deleted the
older marker, so the admin took its own epoch for abandoned and never put its deposits back. The sweep now secures the commit just before that deletion. A restore
between those two requests [still stranded it](second-restore-at-a-sweeps-marker-strands-the-escrow.md).
It does so only before a drain. Doing it before every marker kept `done` from coming while a thief spoiled every name, which `r07_the_thief_spoils_every_name…` showed.
