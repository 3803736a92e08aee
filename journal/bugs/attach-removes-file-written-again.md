# attach-removes-file-written-again

**Found by.** The tester of the client on a reporter's laptop, a model.

**How it showed.** A user deleted a story, synced, and later saved the same text there again. He also made a script
executable, and renamed the folder. `attach` removed the story, and the script's mode stayed different on the two
devices under `SAFE`.

**Cause.** folder/folder.rs `attach` gives `Grounds::Copied` to any folder that was attached before, so
folder/adoption.rs `read_likenesses` ignores times even where the folder is the same one and of the index's age. `begin`
drops the record of a file whose bytes are as recorded, and `recognise` takes its new mode for the synced one.

**Fix.** In a folder of the index's age, times count unless copying has plainly lost them, and a file that has kept its
inode and bytes keeps its record.

**Cost.** None.

**Tests.** In `tests/cases`: `attach-removes-file-written-again`.
