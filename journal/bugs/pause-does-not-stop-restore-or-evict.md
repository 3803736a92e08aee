# A pause does not stop `restore` or `evict`

**Found by.** A tester, a model.

**How it showed.** Each fetched 50 MB or more of a film during a pause.

**Cause.** Only downloads into the folder heeded the pause.

**Fix.** Every other fetch of a folder passes `Shared::fetch`, which ends with it. That covers `undo`, `travel`, merges and the comparison of a half-restored file too.

**Test.** [The case of this name](../../tests/cases/restores/pause-does-not-stop-restore-or-evict.py).
