# A sponsor spun beside a revocation

**Found by.** The drawn run `both` 9109160225 of 7c3703f5.

**How it showed.** An admin that was letting a device in was asked to revoke another. One task then ran without ever waiting, and the simulator's only thread ran nothing else.

**Cause.** The admission was decided, and could not be published until another task had stated the revocation. The sponsor tried again at once, and no try made a request.

**Fix.** It pauses after a try that has changed nothing, as the duty that does the same always did.

**Cost.** Half a second for that joiner.

**Tests.** That run passed with the fix, at this commit. It has no script, since the revocation must fall between two steps that make no request.
