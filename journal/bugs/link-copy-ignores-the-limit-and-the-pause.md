# A link's copy ignores the limit and the pause

**Found by.** The tester of stores, a model.

**How it showed.** A link's 20 MiB went up in 3 s under a limit of 100 kB/s. A paused device fetched and sent each new version for a following link.

**Cause.** Links' puts passed the limit by, and only the folder knew of a pause.

**Fix.** Each part is paid for under the limit. A paused device begins no renewal that copies a file, and drops a large one that is under way. It still ends links, and blanks those of deleted files.

**Cost.** A following link keeps its last text while all its keepers are paused.

**Tests.** The case of this name, which failed before the fix.
