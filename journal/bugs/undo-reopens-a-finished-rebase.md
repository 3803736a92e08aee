# An undo reopened a finished rebase

**Found by.** The tester of the folder, a model.

**How it showed.** A project was deleted just after a rebase. After `deletions --undo`, Git was in the middle of that rebase again.

**Cause.** All that a lost repository had lately lost came back, also what Git itself had deleted.

**Fix.** The files of a merge, a rebase or the like are no part of a burst if their deletion is saved while `HEAD` is still there.

**Cost.** After a slow `rm -r` that took those first, an unfinished rebase has to come from the history.

**Tests.** The case of this name.
