# An unmounted drive's files were called lost

**Found by.** A tester of the core and the operator's tools, a model.

**How it showed.** `get` and `check` said that no store had a film, whose drive was only an empty mount point.

**Cause.** The guard covered puts and deletions, and not a "not found".

**Fix.** Both pass the guard of each such store before they call a blob lost.

**Cost.** None.

**Tests.** The case of this name, which failed before the fix.
