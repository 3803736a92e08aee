# A test took a hedge for a wasted fetch

**Found by.** The tester of the mount's changes, a model.

**How it showed.** Under load, 10 blobs took 11 gets. Stalling the store or the device brought that about in most runs.

**Cause.** A store's client sends a second get when one takes over 250 ms and far longer than the earlier ones. That is meant.

**Fix.** The test's first get takes 6 s, so that no later one is unusually slow. It still demands exactly 10.

**Cost.** The test takes 6 s longer.

**Tests.** [`mount-fetches-only-what-is-read`](../../tests/cases/mount/mount-fetches-only-what-is-read.py).
