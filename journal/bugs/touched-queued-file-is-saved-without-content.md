# touched-queued-file-is-saved-without-content

**Found by.** A tester of recent fixes, a model.

**How it showed.** As in [queued-file-outlives-its-content](queued-file-outlives-its-content.md), but the file was touched before the old
laptop started again. `run` called it saved, `sync` exited 0, and no store had its content. The laptop did not mend that by itself.
It also shows on a fast link.

**Cause.** By a reading of the code: engine/save.rs `reusable` offers the queued version's chunks while the device is stranded, though they
are freed. The new version supersedes the queued one, and lies beyond the fork. So engine/logs/resave.rs `exposed_versions` takes
neither. `save` also returns success if the device was stranded before it began. The bug is older than that fix, which misses it.

**Fix.** None yet. A stranded device could reuse no chunk.

**Tests.** In `tests/cases`: `touched-queued-file-is-saved-without-content`.
