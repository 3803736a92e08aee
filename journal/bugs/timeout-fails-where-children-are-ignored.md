# timeout-fails-where-children-are-ignored

**Found by.** A tester of recent fixes, a model.

**How it showed.** A `sync` that had finished, and one in an outage, both exited 1 with "No child processes".

**Cause.** platform/front.rs `split` learns the exit status from `waitpid`, which fails where SIGCHLD is ignored. It is new with
the front.

**Fix.** The signal is reset before the fork.

**Cost.** None.

**Tests.** The case of this name, which failed before the fix.
