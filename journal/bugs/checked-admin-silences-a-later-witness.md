# Keeping an admin after a recovery silences a later witness (open)

**Found by.** A tester, a model, following a lead from [a like bug](second-recover-keeps-a-revoked-admin.md). Release 0.3.0 passes the case.

**How it showed.** The store went back to before an admin's revocation. Someone recovered with the kit, and ran `devices --checked` or answered that the admin stays.
A colleague's device that knew of the revocation then ran. Nothing paused or warned, and the revoked admin's stock client fetched a new file.

**Cause.** `keep_device` records every answer as the user's wish to keep a device in spite of a witness, even if only the recovery had asked. `question` then drops each later witness.

**Attempt.** None. `keep_device` should record that wish only if the witness is another device.

**Tests.** The case `checked-admin-silences-a-later-witness` is expected to fail.
