# A moved folder held a new empty file

**Found by.** The tester of recent fixes to folders and links, which is a model.

**How it showed.** After the folder was copied to another disk, a package was deleted and another begun with an empty `__init__.py`. `sync`
exited 75, and held the new file and the deletions. A file that was renamed and touched was held too, if an earlier version began with it.

**Cause.** `trace` in the folder's `halves.rs` takes any vanished file of the same name for a new file's origin, and knows an unchanged move only by
its size and time. It came with [the fix for renamed halves](colleagues-rename-publishes-a-held-half.md).

**Fix.** A file with all the bytes of the version that it was moved from is no half. The empty file is still held. Tracing it by name only if
the other's folder is gone, and its own is old enough to be that one, [published a half](moving-an-empty-half-publishes-it.md) and was undone. A
restored folder that was renamed differs from a new one only by its change time, which the next file there overwrites.

**Cost.** Such a file is hashed once more.

**Tests.** The open case of this name, and `moved-folder-holds-a-touched-file`.

**Since then.** [Holding](../holds.md) has replaced this guess, and closed the cases that it left open.
