# `run --timeout` kept a departed space in memory

**Found by.** The model that fixed [a departed space in memory](run-keeps-a-departed-space-in-memory.md), as what that fix left.

**How it showed.** With a passphrase, such a `run` did not start afresh after `travel`, and kept the space's titles.

**Cause.** With `--timeout` the next program is started by the first of two processes, which did not have the passphrase's key.

**Fix.** The worker sends it the key along with its request to restart. The first process closes its end of the pipe once it has split again.

**Cost.** None.

**Tests.** The case of this name, which failed before the fix.
