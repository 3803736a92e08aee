# last-copy-given-up

**Found by.** The tester of the core, a model.

**How it showed.** `restore` replaced a file whose content the stores had lost. A colleague's move into a folder that
was not followed removed one.

**Cause.** Neither asked whether the local copy could be had again.

**Fix.** A restore first stores again what is known to be lost in its scope, and reads a single file back to find out. A
copy that is known to be the last follows its document to any path. A restore of a whole folder and a colleague's move
do not read files back, so they act only on losses that have been noticed.

**Cost.** Restoring one file downloads its present version once.

**Tests.** In `tests/cases`: `restore-replaces-last-copy`, `colleagues-move-evicts-last-copy`.
