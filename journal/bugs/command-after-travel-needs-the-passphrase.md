# A command just after `travel` needs the passphrase

**Found by.** A model that tested the fix to [a departed space in memory](run-keeps-a-departed-space-in-memory.md). It is a regression of that fix.

**How it showed.** With `run` unlocked, an `ls` soon after a `travel` exited 1, and asked for the passphrase. The next one worked.

**Cause.** By the code, nobody holds the home while `run` starts afresh. A command then opens it by itself, and has no key.

**Fix.** Open. A command could wait briefly while the home says that `run` is restarting.

**Tests.** The case of this name.
