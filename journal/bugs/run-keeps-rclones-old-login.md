# `run` keeps rclone's old login

**Found by.** A tester of the connectors, a model.

**How it showed.** After a new password in `rclone config`, saves stayed queued until a restart.

**Cause.** Only a silent rclone was replaced. One with a dead login says 500 at once.

**Fix.** One that has failed all requests for 10 s is replaced too, unless its drive is throttling it.

**Cost.** During an outage rclone starts anew every 10 s.

**Test.** The case of this name.
