# undone-overwrites-publish-databases

**Found by.** The tester who tried to break the fixes for databases, a model.

**How it showed.** `deletions --undo` publishes the overwritten databases that it should discard. On Ben's device 25
databases and their logs are turned into noise, and the brake holds them. He undoes that.

**Cause.** The brake did not know the spoiled log, so it counted as unsaved work and was set aside with its main file.

**Fix.** The brake holds logs too, and `--undo` gives up each file that it held.

**Cost.** None. A database in which one file is spoiled and the other holds unsaved work is still set aside whole.

**Tests.** In `tests/cases`: `undone-overwrites-publish-databases`. In `crates/folder/src/tests/databases.rs`:
`lost_logs_stay_held_through_a_restart_until_the_user_decides`.
