# A copy that passes through an ignored folder counts as paused (open)

**Found by.** A model that tested the fix for [copying a project](copying-a-project-publishes-its-ignored-files.md). It is older than that fix.

**How it showed.** A steady copy of four seconds published a file that the project's rules named.

**Cause.** Only the watcher prolongs a new folder's wait, and ignored folders have no watch. A second spent in `build` ends the wait.

**Attempt.** None yet. A look at the times of all that is in the folder could come before the wait ends.

**Tests.** The case of this name, which is expected to fail.
