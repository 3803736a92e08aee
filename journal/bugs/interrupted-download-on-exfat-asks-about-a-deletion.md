# An interrupted download on exFAT asks about a deletion

**Found by.** A model that tested the [copy into place](save-before-a-rename-is-overwritten-on-exfat.md), which brought it.

**How it showed.** After about one interruption of `sync` in ten, a colleague's file was missing, and `sync` exited 75 over a deletion that nobody had made.

**Cause.** The staged file was marked before it was read and its path was created. A mark with an empty path counts as a file that its user has taken away.

**Fix.** The staged file has another mark until its path has been created. With that one and an empty path, it is fetched again.

**Cost.** One more rename. If a kill comes just after the creation, and the user deletes or renames that empty file, the whole one still arrives.

**Test.** [The case of this name](../../tests/cases/folder/interrupted-download-on-exfat-asks-about-a-deletion.py).
