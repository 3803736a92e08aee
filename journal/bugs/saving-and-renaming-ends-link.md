# Saving a shared file and renaming it ended its link

**Found by.** The tester of the daily client, a model.

**How it showed.** An editor saved the file by way of a new one, and its user renamed it in its folder before the next sync.
The link said that the file was deleted. It is the same in the other order, and under `run` while the stores are out.

**Cause.** A rename is known by the inode or by equal bytes, and neither is left.

**Fix.** None yet.

**Tests.** The case of this name, which is expected to fail.
