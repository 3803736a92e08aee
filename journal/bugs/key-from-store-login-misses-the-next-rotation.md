# A key from `store login` missed the next change

**Found by.** A tester, a model, playing a newsroom's operator.

**How it showed.** Devices that had taken a new key by `store login` synced through the next change, and were shut out when the key was cancelled.
`store credential` could not replace a key that was cancelled already, and its hint led there.

**Cause.** A login was compared with the shared key only as it was taken. `store credential` made its change through the old key.

**Fix.** Each space gives up a login that it has shared, and `store credential` borrows the new key. See [the design](../logins-that-become-shared.md).

**Tests.** The case of this name, `login-follows-the-shared-key-in-each-space` and `store-credential-replaces-a-cancelled-key`. Each failed before the fix.
