# Filtering a file in a mount made a conflict

**Found by.** The tester of the mount's changes, a model.

**How it showed.** `grep -v old list > new; mv new list` left a conflict copy of a colleague's list. No release had this.

**Cause.** Every `grep` counted as a search, so the list was unseen.

**Fix.** A `grep` of one file, with `-v` or into a file, counts as seeing it, unless an option makes it count, list or recurse.

**Cost.** Each open by `grep` reads two more entries of `/proc`. Copying back what only `tar` or Git had read still keeps both versions.

**Tests.** [`filtering-a-file-in-a-mount-makes-a-conflict`](../../tests/cases/mount/filtering-a-file-in-a-mount-makes-a-conflict.py).
