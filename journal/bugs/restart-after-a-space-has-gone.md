# The restart after a space has gone hid a journey's result, and locked a device

**Found by.** The tester of the changes to journeys and the page, a model.

**How it showed.** On the page, "STILL ON THIS DEVICE" vanished within two seconds of a journey. With a passphrase, `forget` and at once
`recover` left `run` locked, and nothing synced.

**Cause.** The page clears its screen whenever the program stops. `run` asked whether a restart would stop any work, and only then waited
for the commands in progress.

**Fix.** The page shows the result again when the program is back. While that is stopped or locked, a failure shows with no names. `run`
asks again after each wait.

**Cost.** None.

**Tests.** `run-locks-itself-after-forget-and-recover`, and in `crates/page/tests/keys.test.js`, "word of files left outlasts the restart".
