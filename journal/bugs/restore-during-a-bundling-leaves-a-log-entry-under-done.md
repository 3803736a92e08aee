# A restore during a bundling leaves a log entry under `done`

**Found by.** `cranny-lab sim --naps --seeds 491`, once in 1,050 seeds. A model traced the run, and showed it on the real program.

**How it showed.** All three stores went back by some seconds, as an admin put a bundle's record, and a second admin revoked a device. Nobody had yet run `store restored`. The bundler said `done`
while that record, which lay beyond the gap in its log, was still served. The other admin's move also called files lost that had been saved before the backup.

**Cause.** The closing ended the bundler's log at the gap, and the other admin marked those saves as absent. Any admin may take that mark back once it has the saves and no old copy is left to delete.
The bundler had its own saves all along, and had not yet carried them, so it had listed no old copy. The bundling plays no part: any save behind a gap will do.

**Fix.** An admin takes no such mark back while it has manifests to carry. One that finishes the move then marks even a gap that it has read past.

**Cost.** None without a gap.

**What is left.** The bundle's record lay behind the gap, so the move calls its files lost until that has been carried. `done` waits meanwhile.

**Tests.** The case `admin-behind-a-gap-says-done-before-it-has-carried-its-saves`. The seed passes, and draws the same run as before.
