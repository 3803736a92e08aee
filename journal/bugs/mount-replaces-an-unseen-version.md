# A save in a mount replaced a colleague's unseen version

**Found by.** The tester of the mount, a model. The tester of leads showed two more ways.

**How it showed.** There was no conflict copy after a write in place, a rename, a `chmod` or a `grep`, or if the file had never been read. After one clash of
names, each further save made another copy.

**Cause.** Only a truncation asked what had been seen. Any program's read counted, and so did each save of bytes that nobody had read.

**Fix.** Each change that destroys bytes goes on from the version that its own program knows. See [what a mount's user has seen](../what-a-mount-has-seen.md).

**Cost.** Each open reads `/proc`. Copying over a colleague's new file that nothing here has opened keeps both.

**Tests.** [`mount-replaces-an-unseen-version`](../../tests/cases/mount/mount-replaces-an-unseen-version.py),
[`mount-replaces-a-file-that-it-never-read`](../../tests/cases/mount/mount-replaces-a-file-that-it-never-read.py),
[`search-in-mount-lets-a-save-replace-unseen-work`](../../tests/cases/mount/search-in-mount-lets-a-save-replace-unseen-work.py),
[`each-save-in-a-mount-makes-another-conflict-copy`](../../tests/cases/mount/each-save-in-a-mount-makes-another-conflict-copy.py).
