# Settling a conflict as news arrives deletes both sides

**Found by.** The tester of the core under load, a model, with ten devices whose users settle conflicts.

**How it showed.** One user deleted the side that had the name. Another, under `run`, moved the conflict copy over the original just as that news
arrived. Both had chosen the same side, and it was deleted on every device. It stays in the history. A colleague's rename of the original does the same.

**Cause.** News has a path examined at once, and the watcher's touches only after 120 ms of quiet. So no survey has told `Shuffles` of the move,
and `untangle` finds none. The name has the bytes that the space now shows there, so `plan_edited` adopts them. The copy's path has a record of that
same version and no file, so it vanishes, and `find_moves_and_deletions` deletes the version that has just been adopted.

**Fix.** None yet. A vanished path whose version is now recorded at another, with the same inode, could be forgotten instead.

**Tests.** The case of this name.
