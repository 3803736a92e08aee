# An edit that was taken back returned

**Found by.** The tester of folders, a model.

**How it showed.** A user removed a name from a file, and `sync` put it in again.

**Cause.** The file then equalled a colleague's concurrent version, so it was adopted and not saved. The user's earlier
version stayed live, and won the merge.

**Fix.** An edit is always saved while the version that it replaces is live.

**Cost.** One more version in that case.

**Tests.** The case `undone-edit-is-merged-back-in`.
