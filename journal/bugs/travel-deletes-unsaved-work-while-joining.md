# travel-deletes-unsaved-work-while-joining

**Found by.** The tester of everyday use, a model.

**How it showed.** `travel --delete-unsynced` deleted documents from a folder whose join had not been answered.

**Cause.** Only spaces in use were checked for unsaved work.

**Fix.** A space that is being joined, or is revoked, gets the check of `--offline`.

**Cost.** Giving such work up takes `--force` too.

**Tests.** In `tests/cases`: `travel-deletes-unsaved-work-while-joining`.
