# `status` was SAFE over an edit whose rule had been lifted

**Found by.** A tester, a model.

**How it showed.** A shared file was ignored, edited, and let in again. With no `run`, `status` counted the edit as a file to fetch.

**Cause.** Such a file first gets its old record back, and is saved at the next look. A round that only counts has no next look, and called the path settled.
So it did with a new file in the place of a folder that everyone had deleted.

**Fix.** Such a round counts a path as queued if the next look would save it.

**Cost.** None.

**Tests.** The case of this name, and `status-is-safe-over-a-file-in-a-deleted-folders-place`, which the same tester found.
