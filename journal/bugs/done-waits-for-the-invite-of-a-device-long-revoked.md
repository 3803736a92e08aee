# `done` waits for the invite of a device that was revoked earlier

**Found by.** CI, in a change that was never released.

**How it showed.** An admin let a device in, revoked it, and was later lost. Its own revocation stayed at `cut off`, waiting for that device's invite to expire.

**Cause.** An invite counted as used by the thief if the revocation did not spare its joiner. A revocation spares no device that is out already.

**Fix.** It counts so only if its joiner was enrolled after `--since`.

**Cost.** None.

**Tests.** `cleared-home-brings-no-keys-back`, `second-revoke-brings-device-back`.
