# undo-leaves-repacked-file

**Found by.** The tester of the clients, a model.

**How it showed.** `undo` leaves a lost device's file, blames a colleague and exits 0, because a compaction repacked it.
The lost laptop plants a file, in one save with others that it then deletes. The history period passes, and the admin's
compaction, which `run` also does by itself, repacks the file. Nobody has changed it.

**Cause.** The repack superseded the thief's version, and counted as a colleague's change.

**Fix.** A repack belongs to the run that it repeats. `past/tampering.rs` follows a change by its content, and not by
who signed last.

**Cost.** None. Once a further history period has passed and the thief's version is dropped, nothing says who wrote the
file.

**Tests.** The case of this name.
