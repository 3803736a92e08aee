# A `sync` during a slow copy publishes ignored files

**Found by.** A tester, a model.

**How it shows.** With no `run`, a project is copied in with a write every 0.2 or 0.5 s, and its rule file comes last. A `sync` in the middle saves the files that the rules
will name. Beside `run`, the same copy keeps them back.

**Cause.** A new folder waits only if it [changes after the command began](sync-during-a-copy-publishes-ignored-files.md), and a quick `sync` fits between two writes.

**Open.** No fix was tried. Counting the last second before the command too would end it, and would add up to a second to each `sync` that follows the making of a folder.

**Test.** None, since a busy machine makes `sync` slow enough to see the next write. To show it, slow the writes of `sync-during-a-copy-publishes-ignored-files` and take out its store's delay.
