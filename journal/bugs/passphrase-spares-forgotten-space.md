# `passphrase` said nothing of a space that was forgotten offline

**Found by.** The tester of the client, a model, from an earlier tester's lead.

**How it showed.** After `forget --force` with no connection, `passphrase` exited 0 with no warning. An earlier backup of the home then read
a file that was saved afterwards.

**Cause.** `Device::abandon` keeps no note of the keys that it leaves in the stores. `passphrase` looks for earlier entries only in the
spaces that the device is still in.

**Fix.** The device file keeps 16 bits of each space that was left without destroying its keys. `passphrase` exits 1 until the device is
back in that space and finds no entry with keys, or is told with `--revoked`. Keeping enough to destroy them later would keep the way in.

**Cost.** After `travel --offline` the disk shows that some space was left. What earlier releases left is not known.

**Tests.** The case of this name, which failed before the fix.
