# `travel` passes over a space that was forgotten offline

**Found by.** The tester of fixes to logins and travel, a model.

**How it showed.** After an offline `forget --force`, `travel` exited 0, and an earlier backup read later files.

**Cause.** Only `passphrase` asks `has_abandoned_keys`.

**Fix.** None yet.

**Tests.** The case of this name.
