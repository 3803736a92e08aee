# `sync` ended the warning of `passphrase` while an old backup still opened the space

**Found by.** The tester of the daily client, a model.

**How it showed.** `passphrase` exited 75 in an outage and left the rest to `sync`. After that `status` had no warning, and a
backup with an earlier entry of the device fetched a later file.

**Cause.** Only the command asks `own_entries_with_keys`, as its last step. `retire_old_copies` clears the warning without
that.

**Fix.** `retire_old_copies`, which every caller passes, keeps the warning until no earlier entry has keys.

**Cost.** Until that entry is revoked, each `sync` repeats the deletions and waits S.

**Tests.** The case of this name, which failed before the fix.
