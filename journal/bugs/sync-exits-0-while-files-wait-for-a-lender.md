# `sync` exited 0 while files waited for a lender

**Found by.** A tester, a model.

**How it showed.** On stores 200 ms away, `sync` listed nothing as waiting although followed files were missing.

**Cause.** Its last look only counts. If the waiting paths had come due for another try by then, it saw a plain fetch, and dropped what the pass had found.

**Fix.** Such a look keeps a wait for a lender, a merge or another file, and a failure, that a pass of the same run has found.
A conflict also no longer waits 20 s for a parent that a compaction has dropped, which `sync` would now have reported.

**Cost.** None.

**Tests.** The case of this name.
