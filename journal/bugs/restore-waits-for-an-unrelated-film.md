# A restore waited for an unrelated film

**Found by.** A tester, a model.

**How it showed.** Beside `run`, `restore`, `deletions`, `follow`, `evict` and `share` did nothing until a large download of another file had ended.

**Cause.** Each waited until the whole folder was idle.

**Fix.** Beside `run`, they go on once only long transfers are left, and no path that they concern is in one or waits for one. `deletions` still waits for uploads, which may be damage to undo.

**Cost.** None. Without `run` they still finish every transfer, since nothing else would.

**Tests.** The case of this name.
