# A restore during a bundling leaves a log entry under `done` (open)

**Found by.** `cranny-lab sim --naps --seeds 491`, at the commit that adds this file. A model read the run. It has been shown only in the simulator, once in 1,050 seeds.

**How it showed.** All three stores went back by some seconds, as an admin put a bundle's record, and a second admin revoked a device. Nobody had yet run `store restored`. The bundler said `done`
while that record, which lay beyond the gap in its log, was still served. The other admin's move also called files lost that had been saved before the backup.

**Cause.** Traced only in part. The closing ended the bundler's log at the gap, and the bundler forwarded the rest. Its first bundle's blob had gone with the restore, and it had made a second.
Why nobody deleted the entry is not known. No deletion had taken a last copy by then, and the run ends at `done`, so it does not show whether those files are found again.

**Attempt.** None.

**Tests.** None but that seed, which a change of the engine's requests draws anew.
