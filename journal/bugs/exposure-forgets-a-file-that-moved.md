# `exposure` forgot a file that had left the followed folder

**Found by.** The tester of a newsroom's daily use, a model.

**How it showed.** After a compaction, a file that had moved out of the folder, and was still on the lost laptop, was
no longer listed.

**Cause.** The dropped version was the only sign of where it had been.

**Fix.** A device that drops a version keeps hashes of its path and folders. One that never had that version cannot
know.

**Cost.** A row in the home for each path that a dropped version had.

**Tests.** The case `exposure-forgets-a-file-that-moved`.
