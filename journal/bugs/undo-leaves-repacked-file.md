# undo-leaves-repacked-file

**Found by.** The tester of the clients, a model.

**How it showed.** `undo` leaves a lost device's file, blames a colleague and exits 0, because a compaction repacked it.
The lost laptop plants a file, in one save with others that it then deletes. The history period passes, and the admin's
compaction, which `run` also does by itself, repacks the file. Nobody has changed it.

**Cause.** past/exposure.rs `judge`: last.live is false after a repack.

**Fix.** It is open. No fix has been tried.

**Tests.** In `tests/cases`: `undo-leaves-repacked-file`, which is expected to fail.
