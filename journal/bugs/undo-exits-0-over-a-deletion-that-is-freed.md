# `undo` exited 0 over a deletion past the history

**Found by.** The tester of clients, a model.

**How it showed.** It named nothing, and deleted the last copy of a file that the lost device had moved by copying.

**Cause.** Permanent changes were reported by their new path, and a deletion has none.

**Fix.** They fail the command, by name or by number. Those of the device's new files that have the bytes of a superseded version then stay, and are named.
Keeping all of them was the first attempt, and left a thief's planted files. A device that never saw the earlier version still deletes the copy, which its history keeps.

**Cost.** The user has to look at those herself.

**Tests.** The case of this name.
