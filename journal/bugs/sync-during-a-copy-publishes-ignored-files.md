# A `sync` during a copy published ignored files

**Found by.** The project's own known issues.

**How it showed.** With no `run`, a `sync` in the middle of a steady `cp -r` saved a file whose rule had yet to come.

**Cause.** Only the watcher knew that a folder was being filled.

**Fix.** A `sync`, or a `run` that starts, reads the times in each folder that the space lacks. One that has changed since the command began waits as it would beside a watcher.

**Cost.** One more walk of each new folder, and up to 15 s if a program keeps writing there. A copy that has ended costs no wait.

**Tests.** The case of this name.
