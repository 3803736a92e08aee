# `--without` waived two devices of one name

**Found by.** The tester of news and membership, a model.

**How it showed.** `--without laptop` waived Ben's laptop in one space and Cy's in another.

**Cause.** Each space looked the name up by itself.

**Fix.** The plan settles it over all rosters. A name that could mean two waives neither, and the revocation goes on.

**Cost.** A device that only an unreachable space knows is not waived until the command is repeated.

**Tests.** The case of this name.
