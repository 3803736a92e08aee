# restore-during-a-long-stall-deletes-only-copy

**Found by.** The tester of the fixes for restored stores, a model, by reading the fix for `restore-during-a-move-deletes-only-copies`.

**How it showed.** The only store stalled for 30 or 45 s during a revocation's move, came back with a whole backup, and carried out the requests that had
waited. `revoke` said `done`, and up to five of six files were in no store. 503 for 25 s lost nothing.

**Cause.** `move_blob` in revocation/pieces.rs keeps a blob's bytes only if its deletion succeeds. One that times out returns early, before `keep_copy_on`,
though it may still take effect.

**Fix.** The new copy is looked for, and put again, after a failed deletion too.

**Cost.** A failed deletion holds the blob's bytes while the outage lasts, up to the same limit as a repeated one.

**Tests.** The case of this name, which failed before the fix.
