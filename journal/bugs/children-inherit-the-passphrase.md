# Children inherited the passphrase

**Found by.** The tester of guards and secrecy, a model.

**How it showed.** `CRANNY_NEW_PASSPHRASE` outlasted `lock` in the fresh `run`, and went to the browser with the stores' credentials.

**Cause.** Each place removed `CRANNY_PASSPHRASE` alone.

**Fix.** `platform/src/secrets.rs` has one list, for restarts, the browser and rclone. Only rclone, and a `run` that may start it, keep
`AWS_` and `RCLONE_` variables.

**Cost.** None.

**Tests.** The case of this name.
