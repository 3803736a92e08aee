# An emptied file blocks its new folder

**Found by.** The second tester of recent fixes to folders and links, a model.

**How it showed.** A file was emptied, or turned into noise, and moved into a new folder. It stayed queued for good, with its deletion and every
new file in that folder, under `run` too. With thirty such files `deletions --confirm` exited 0, reported them deleted everywhere, and saved nothing.
The second release passes both.

**Cause.** The folder's `round.rs` saves such a move as a deletion and a new file, but `Vanished::turned_up` still lists it as a move. So
`keep_behind_renames` in `carry.rs` has the new file wait for its own move, and the deletion waits for the new file. A sound file that moves there ends the wait.
`--confirm` reports what it released, and does not look at what was saved.

**Fix.** A file that is saved as a new one is taken off that list.

**Cost.** None.

**Tests.** The cases of this name and `confirm-of-a-renamed-folder-does-nothing`.
