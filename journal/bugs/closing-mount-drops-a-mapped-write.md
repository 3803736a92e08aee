# Closing a mount dropped a write through a memory map

**Found by.** The tester of the mount, a model.

**How it showed.** `lock`, `unmount --force` and `travel` exited 0, and the write was in neither the spool nor the space.

**Cause.** The kernel hands in dirty pages as the mount closes. A write to a saved file first waited for all of that file, and a closing mount fails every wait.

**Fix.** Such pages wait for nothing. They are recorded beside the saved version, reads lay them over it, and they go into the body once that has been fetched,
in a later run if need be. Every way of closing passes `take_off`. Fetching before the close would fail offline, and outlast the 1.5 s that a sleep allows.
Fetching at each open for writing would download a video for a program that only reads its tags.

**Cost.** The pages stay in memory until the file has been fetched. `salvage` can write only the pages of such a file.

**Tests.** [`closing-mount-drops-a-mapped-write`](../../tests/cases/mount/closing-mount-drops-a-mapped-write.py).
