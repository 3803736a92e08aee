# A demoted admin's `--since` said `done` over an accomplice

**Found by.** The tester of news and membership, a model.

**How it showed.** The target was revoked already. A former admin gave an earlier moment and was told `done`, while the thief's second
device stayed in.

**Cause.** Whoever would go along was first cut down to this device's reach, which left nobody. A demotion during the command did the same.

**Fix.** Both the refusal and the evidence go by an admin's reach. A request that has lost its reach waits for an admin until all that it
meant are out.

**Cost.** None.

**Tests.** The case of this name.
