# `done` waited for a login that was cancelled already

**Found by.** A model, as what [an earlier fix](second-spaces-login-is-not-waited-for.md) had caused.

**How it showed.** Two spaces took up a new login that can list, one after the other, and a laptop of both synced in between. When it was
revoked, `done` still waited for `store cancelled` after that login had been replaced and cancelled.

**Cause.** The laptop noted a login of its own in the second space. The note did not say which, and nothing could take it back.

**Fix.** The note of a spare login holds a salted hash of it. Once the space shares that login, the device publishes the salt. An admin
checks that the hash is of a credential which the device's revocation waits for anyway, and only the admin's note ends the first. A note that
the device takes back by itself would be simpler, but a thief could write that too.

**Cost.** Three new kinds of note, which the releases pass over like the others. The wait remains if the device never synced after the second change.
Whoever joins later can test guesses of that shared login against the hash.

**Tests.** The case of this name, which failed before the fix.
