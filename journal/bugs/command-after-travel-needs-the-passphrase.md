# A command just after `travel` needs the passphrase

**Found by.** A model that tested the fix to [a departed space in memory](run-keeps-a-departed-space-in-memory.md). It is a regression of that fix.

**How it showed.** With `run` unlocked, an `ls` soon after a `travel` exited 1, and asked for the passphrase. The next one worked.

**Cause.** By the code, nobody holds the home while `run` starts afresh. A command then opens it by itself, and has no key.

**Fix.** No other command takes the home while the file that says so is under 10 s old. It waits for `run` instead.

**Cost.** If `run` is killed in that moment, commands wait for up to 10 s.

**Tests.** The case of this name, which failed before the fix. It used to race for the moment, and now holds the start up.
