# A save and a rename in a mount deleted an unseen version

**Found by.** The tester of the clients, a model.

**How it showed.** Offline, a save by way of a temporary file was followed by a rename. The colleague's edit was gone, with no conflict copy.

**Cause.** The old path became a plain deletion, of the version that it hid.

**Fix.** A deletion goes on from the version that was seen. So does the move of a file that has replaced another, as [its heir](../heirs-in-a-mount.md).

**Cost.** None.

**Tests.** [`rename-in-mount-deletes-an-unseen-version`](../../tests/cases/mount/rename-in-mount-deletes-an-unseen-version.py),
[`saves-and-renames-in-a-mount-add-up`](../../tests/cases/mount/saves-and-renames-in-a-mount-add-up.py).
