# A deletion that `sync` saves in mid-restore is never questioned

**Found by.** A model, by reading.

**How it showed.** A restore deleted a colleague's new file, `sync` ran, and then old copies came. Those were held, but `deletions --undo` did not bring the file back.

**Cause.** Only `run` remembered its deletions, since one that `sync` saves was taken to be asked for.

**Fix.** Both remember them for 10 minutes. Doing only that asked about a `git checkout` from several edits before, and listed a file twice that its user had put back.
So a command's deletion is forgotten once a later pass saves an ordinary edit, or its path has a file again.

**Test.** [The case of this name](../../tests/cases/restores/deletion-that-sync-saves-in-mid-restore-is-never-questioned.py).
