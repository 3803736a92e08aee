# join-again-ignores-names-only

**Found by.** The tester of the clients, a model.

**How it showed.** After a `join` had timed out, `join --names-only` exited 0 and fetched every file.

**Cause.** The second command found the request, and dropped its own options.

**Fix.** The later options take the place of the earlier until the folder is attached. At first the command refused them, and the
next `sync` still fetched everything. A folder that has joined meanwhile refuses other options, and names `evict` and `follow`.

**Cost.** None.

**Tests.** In `tests/cases`: `join-again-ignores-names-only`, which no longer accepts a refusal.
