# A link's copy ignores the limit and the pause

**Found by.** The tester of stores, a model.

**How it showed.** A link's 20 MiB went up in 3 s under a limit of 100 kB/s. A paused device fetched and sent each new version for a following link.

**Cause.** Links' puts passed the limit by, and only the folder knew of a pause.

**Attempt.** Each part waited its turn under the limit. The tester of that change, a model, found three worse bugs in those waits: a deleted file was published, a late part spoiled
another keeper's edition, and `role` waited out the copy. It was undone, so **the limit is still ignored**.

**Fix.** Of the pause only. A paused device begins no renewal that copies a file, and drops a large one that is under way. It still ends links, and blanks those of deleted files.

**Cost.** A following link keeps its last text while all its keepers are paused.

**Tests.** `link-copy-ignores-the-pause`, which failed before the fix. `link-copy-ignores-the-limit` is expected to fail.
