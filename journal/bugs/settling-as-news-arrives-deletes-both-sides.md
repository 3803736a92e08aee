# Two colleagues settle a conflict alike, and both sides are deleted

**Found by.** The tester of the core under load, a model, with ten devices whose users settle conflicts, and then with every pair of 25 changes.

**How it showed.** One user deleted the side that had the name. Another, under `run`, moved the conflict copy over the original just as that news
arrived. Both had chosen the same side, and it was deleted on every device. It stays in the history. A colleague's rename of the original does the same.
It takes no race if the second user copies the bytes into the original, and deletes the conflict copy.

**Cause.** The name has the bytes that the space now shows there, so `plan_edited` adopts them. The copy's path has a record of that same version and no
file, so it vanishes, and `find_moves_and_deletions` deletes the version that has just been adopted. A move is spared only once a survey has told `Shuffles`
of it. News has a path examined at once, and the watcher's touches only after 120 ms of quiet.

**Fix.** A conflict copy that has vanished is forgotten, and not deleted, if the folder now holds that very version under the name (`has_taken_its_name` in round.rs).

**Cost.** If two users each delete a different side, the side that has reached the name by then can stay.

**Tests.** The case of this name, and `settling-by-copying-deletes-both-sides`.
