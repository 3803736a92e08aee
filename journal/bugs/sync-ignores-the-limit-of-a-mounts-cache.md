# `sync` without `run` ignored the limit of a mount's cache

**Found by.** The tester of the mount, a model.

**How it showed.** A cache of 50 MB held 105.

**Cause.** Only a running mount gave the cache its limit.

**Fix.** Saving does so first.

**Cost.** None.

**Tests.** [`sync-ignores-the-limit-of-a-mounts-cache`](../../tests/cases/mount/sync-ignores-the-limit-of-a-mounts-cache.py).
