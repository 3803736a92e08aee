# The files of a bind mount were deleted for everyone when it went away

**Found by.** The tester of clients, a model.

**How it showed.** After a restart without the mount, its files' deletion was published.

**Cause.** Mounts were told by their device number, which a bind mount shares.

**Fix.** The kernel is asked whether a folder or a file is the root of a mount. It is then skipped and listed.

**Cost.** It takes Linux 5.8.

**Tests.** In `tests/cases`: `bind-mount-deletes-for-everyone`.
