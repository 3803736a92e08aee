# A scripted `recover` saved for a revoked admin

**Found by.** An admission in the project's own records, shown on the real programs by a developer, a model.

**How it showed.** The stores went back to before a stolen admin's revocation. A script recovered, and the stolen admin read its next save.

**Cause.** Only a recovery in a terminal questioned the other admins.

**Fix.** Every recovery does, unless it is given `--yes`. Saves then wait for `cranny revoke` or `cranny devices --checked`, and say so.

**Cost.** A script that recovers and then saves needs one of those three.

**Tests.** `tests/cases/recovery/scripted-recover-saves-for-a-revoked-admin.py`.
