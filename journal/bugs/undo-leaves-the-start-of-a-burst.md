# Undoing a burst left its start

**Found by.** The testers of the page and of clients, both models.

**How it showed.** Files that were deleted or encrypted before the brake closed stayed so, under `SAFE`. A repository's objects passed for
housekeeping, and it came back broken.

**Cause.** `--undo` knew only what was held.

**Fix.** A closed brake forgets nothing that passed, and `--undo` takes that from the history. A repository's uncounted deletions join it if its
`HEAD` is gone too.

**Cost.** A file that was deleted on purpose in the 10 s before comes back too.

**Tests.** In `tests/cases`: `undo-leaves-the-start-of-a-burst`, `folder-deletes-a-repository-past-the-brake`.
