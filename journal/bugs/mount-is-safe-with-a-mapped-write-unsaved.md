# `SAFE` while the kernel held a mapped write

**Found by.** The tester of the mount, a model.

**How it showed.** `sync` exited 0 and `status` said that all was saved, while no store had the change.

**Cause.** Nothing asked the kernel for its dirty pages.

**Fix.** `sync`, `status` and commands that name a mount's path first have each file synced that is open for reading and writing. A child, `sync`, does that,
since a process that is killed inside a request to its own mount hangs for good. A file that is not done in 5 s counts as queued.

**Cost.** One child process for each such command while such a file is open.

**Tests.** [`mount-is-safe-with-a-mapped-write-unsaved`](../../tests/cases/mount/mount-is-safe-with-a-mapped-write-unsaved.py).
