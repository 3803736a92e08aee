# `travel` passed over a space that was forgotten offline

**Found by.** The tester of fixes to logins and travel, a model.

**How it showed.** After an offline `forget --force`, `travel` exited 0, and an earlier backup read later files.

**Cause.** Only `passphrase` asked `has_abandoned_keys`. So a second `travel` also exited 0 after a first that had left keys behind.

**Fix.** Both commands pass `check_abandoned`. `travel` does the rest and exits 1, or warns under `--force` and `--offline`. It does not ask
if it is given only spaces that are in use.

**Cost.** The device has no credential left to look with, so it takes its user's word: `travel --revoked`, as for `passphrase`.
A `travel` that finds its keys gone already, and so cannot check the earlier ones, now exits 1 too.

**Tests.** The case of this name, which failed before the fix.
