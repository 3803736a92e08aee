# Keeping an admin after a recovery silenced a later witness

**Found by.** A tester, a model, following a lead from [a like bug](second-recover-keeps-a-revoked-admin.md). Release 0.3.0 passes the case.

**How it showed.** The store went back to before an admin's revocation. Someone recovered with the kit, and ran `devices --checked` or answered that the admin stays.
A colleague's device that knew of the revocation then ran. Nothing paused or warned, and the revoked admin's stock client fetched a new file.

**Cause.** Every answer was recorded as the user's wish to keep a device in spite of a witness, even if only the recovery had asked. Each later witness was then dropped.

**Fix.** An answer to the recovery's question ends only that question, as `recover --yes` already did. A witness that speaks while the question stands is still heard.
Only `devices --checked`, once a witness is known, overrules one.

**Tests.** The case `checked-admin-silences-a-later-witness`.
