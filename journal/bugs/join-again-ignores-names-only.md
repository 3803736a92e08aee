# join-again-ignores-names-only

**Found by.** The tester of the clients, a model.

**How it showed.** After a `join` had timed out, `join --names-only` exited 0 and fetched every file.

**Cause.** The second command found the request, and dropped its own options.

**Fix.** It refuses options that differ from what the folder keeps, and names `evict` and `follow`. The first
command's choice stands until then.

**Tests.** In `tests/cases`: `join-again-ignores-names-only`.
