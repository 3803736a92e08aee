# `travel` and `passphrase` believed an empty mount point

**Found by.** A tester of the earlier fixes, a model.

**How it showed.** One of two stores was an empty folder. Both commands exited 0, and an earlier backup opened the space once the disk was back.

**Cause.** `delete_shares` counted any confirmed deletion.

**Fix.** It counts one only on a home that passes [the check of the place](../places.md#every-claim-of-a-deletion). For its last pickup, `travel` asks while the
space is still open, and removes nothing if too few pass.

**Cost.** With one of two homes wiped, both commands wait for `store restored`.

**Tests.** The case of this name, which failed before the fix. `HOW=passphrase` tries the other command.
