# unshare-in-a-mount-waits-for-an-unsaved-edit

**Found by.** The tester of clients and connectors, a model.

**How it showed.** `unshare` of a file in a mount left its link open, for as long as an edit of that file could not be saved.

**Cause.** Every command that named a mount's path waited for that to be saved.

**Fix.** `unshare` records the links that it knows first, and saves only if it has found none.

**Cost.** None.

**Tests.** The case of this name, which failed before the fix.
