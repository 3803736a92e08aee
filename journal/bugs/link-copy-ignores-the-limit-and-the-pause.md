# A link's copy ignores the limit and the pause

**Found by.** The tester of stores, a model.

**How it showed.** A link's 20 MiB went up in 3 s under a limit of 100 kB/s. A paused device fetched and sent each new version for a following link.

**Cause.** Links' puts passed the limit by, and only the folder knew of a pause.

**The pause.** A paused device begins no renewal that copies a file, and drops a large one that is under way. It still ends links, and blanks those of deleted files.

**The limit.** A first attempt had each part wait inside its put, and was undone. Its tester, a model, found three worse bugs in those waits. The second, in `links/pacing.rs`, answers each:

| the first attempt | now |
|---|---|
| [published a deleted file](limited-link-publishes-a-deleted-file.md) | The wait ends within a second of a deletion or of the link's end. Nothing is on its way then, so no put is cut short. |
| spoiled another keeper's edition with a late part | The look for a later edition is repeated after the wait. |
| [held `role` up](role-waits-for-a-limited-link.md) | Tending a space does not wait for such a copy. `sync` does, at its very end. |

A copy of up to 1 MiB is counted and does not wait. The task that makes those also ends links, and in the other it would queue behind large copies.

**Cost.** A following link keeps its last text while all its keepers are paused, or until a limited copy is done. A command that tends a space may send one part and drop it.

**Tests.** `link-copy-ignores-the-pause`, `link-copy-ignores-the-limit` and `limited-sync-updates-a-following-link`, which failed before their fixes.
The three cases of the first attempt are unchanged.
