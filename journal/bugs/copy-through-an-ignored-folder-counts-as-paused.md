# A copy that passes through an ignored folder counts as paused

**Found by.** A model that tested the fix for [copying a project](copying-a-project-publishes-its-ignored-files.md). It is older than that fix.

**How it showed.** A steady copy of four seconds published a file that the project's rules named.

**Cause.** Only the watcher prolongs a new folder's wait, and ignored folders have no watch. A second spent in `build` ends the wait.

**Fix.** Before the wait ends, the times of all that is in the folder are read, ignored or not. A change within the last second prolongs it.

**Cost.** One more walk of each new folder.

**Tests.** The case of this name.
