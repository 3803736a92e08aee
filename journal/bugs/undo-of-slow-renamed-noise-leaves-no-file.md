# Undoing slow, renamed noise left no file

**Found by.** The tester of the folder, a model.

**How it showed.** `deletions --undo` exited 0, and the first notes of the burst were in the folder neither encrypted nor whole.

**Cause.** It removed the noise of the last minute, and brought back only the deletions of the last 10 s.

**Fix.** The brake on overwriting remembers the old path of each renamed file that passes. The originals come back before any noise is removed.

**Cost.** One more row in the index.

**Tests.** The case of this name.
