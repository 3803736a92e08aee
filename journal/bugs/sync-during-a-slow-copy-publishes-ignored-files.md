# A `sync` during a slow copy publishes ignored files

**Found by.** A tester, a model.

**How it showed.** With no `run`, a project is copied in with a write every 0.2 or 0.5 s, and its rule file comes last. A `sync` in the middle saves the files that the rules
will name. Beside `run`, the same copy keeps them back.

**Cause.** A new folder waits only if it [changes after the command began](sync-during-a-copy-publishes-ignored-files.md), and a quick `sync` fits between two writes.

**Fix.** A change in the last second before the command counts too.

**Cost.** Up to a second for a `sync` that follows the making of a folder at once.

**Test.** [The case of this name](../../tests/cases/ignore-rules/sync-during-a-slow-copy-publishes-ignored-files.py). It judges only the copies that never halted for a second, by their files' times.
