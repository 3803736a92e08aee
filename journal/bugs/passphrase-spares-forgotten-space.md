# `passphrase` said nothing of a space that was forgotten offline

**Found by.** The tester of the client, a model, from an earlier tester's lead.

**How it showed.** After `forget --force` with no connection, `passphrase` exited 0 with no warning. An earlier backup of the home then read
a file that was saved afterwards.

**Cause.** `Device::abandon` keeps no note of the keys that it leaves in the stores. `passphrase` looks for earlier entries only in the
spaces that the device is still in.

**Fix.** None yet.

**Tests.** In `tests/cases`: `passphrase-spares-forgotten-space`.
