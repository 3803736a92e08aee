# killed-command-leaves-its-suspended-worker

**Found by.** A tester of recent fixes, a model.

**How it showed.** After a supervisor killed a suspended `run --timeout`, the next `sync` exited 75 and named a process that
nobody had started.

**Cause.** platform/front.rs `die_with_front` is a thread of the worker, which cannot run while that is suspended. It is new with
the front.

**Fix.** The kernel kills the worker when its front ends, by a parent-death signal that `release` clears. The thread is gone.

**Cost.** None.

**Tests.** The case of this name, which failed before the fix. It kills the front of a running worker too.
