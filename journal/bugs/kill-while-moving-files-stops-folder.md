# A kill during a move littered the folder, and stopped it

**Found by.** The tester of folders, a model.

**How it showed.** 999 files named `rescued.local-N` appeared, and every later sync failed.

**Cause.** A moved file got its new time in the staging directory, so the next run took it for one that a user had
written to.

**Fix.** It gets its attributes once it has its name. Recovery puts back what was taken out, and finishes retouching
what has arrived. Names for files that are set aside no longer end at 999.

**Cost.** A moved file whose time changes is read once more. One whose permissions narrow is copied, not moved.

**Tests.** In `tests/cases`: `kill-while-moving-files-stops-folder`. In `crates/folder/src/tests`: `mishaps.rs`.
