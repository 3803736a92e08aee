# woken-copy-saves-unseen

**Found by.** The tester of the core under load, a model.

**How it showed.** A laptop slept with `cranny run` going and some work unsaved. A copy of its disk was used, and the
keys changed. On waking the laptop saved at once under a sequence number that the copy had used, and said `SAFE`.
Readers passed that over, and a revocation deleted its blob. A rename reused chunks that the copy's view had let
compaction free.

**Cause.** `look_for_twin` reads only the next position in the newest epoch. After a change of keys that is the first,
which says nothing of what a copy wrote before. `settle` and `catch_up_once` count once for each run.

**Fix.** A save in a new epoch, by a device whose news is older than S + 10 s, first reads its own older logs and the
closings (`look_behind`). It is in the save, and not in every write, since an admin must be able to write a closing when
an archive cannot be read.

**Cost.** After an absence, the first save under new keys waits for the closing's archive.

**Tests.** In `tests/cases`: `woken-copy-saves-unseen` and `woken-copy-builds-on-freed-content`. Both failed before the
fix.
