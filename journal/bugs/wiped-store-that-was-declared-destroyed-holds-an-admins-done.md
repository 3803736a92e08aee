# A wiped store that was declared destroyed holds an admin's `done`

**Found by.** A tester, a model.

**How it showed.** An admin wipes a removed store and declares it destroyed, and its server goes on answering. Another admin's revocation of any admin then never ends, and asks for `store destroyed`.

**Cause.** After an admin's loss, a store that others have called destroyed counts again if it answers. The newer rule that a store must show a sign then applied to it too.

**Fix.** Deletions still reach such a store, but it needs no sign. The exception is a word that may be the thief's, who could call an empty mount point destroyed. So each device notes who
declared it, and when it first heard that. If that was after the moment of `--since`, or within 14 days where none is given, `done` waits for this admin's own word, and says why.

**Not covered.** An admin with no such note, or that has not asked for the revocation, [still waits for its own word](admin-believes-the-thief-about-a-mount-point.md). A store that is silent was always believed.

**Tests.** The case of this name, which failed before the fix, and `thief-calls-a-mount-point-destroyed` for the exception.
