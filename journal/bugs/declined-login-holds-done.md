# A declined login holds up `done`

**Found by.** The tester of the last fixes to travel, logins and rclone, a model.

**How it showed.** Beside `cranny run`, `store login` asked whether to take a credential that can list, and was told no. The device did not
keep it, but its revocation waited for `store cancelled`.

**Cause.** The spaces open with the credential while it is vetted. `run` checks it like any login of the device's own, and no note is taken back.

**Fix.** None yet.

**Tests.** The case of this name.
