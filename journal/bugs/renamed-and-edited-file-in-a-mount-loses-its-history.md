# A renamed and edited file in a mount lost its history

**Found by.** The tester of the clients, a model.

**How it showed.** Offline, 25 files were renamed and edited with `sed -i`. They were held as a mass deletion, and colleagues got each twice.

**Cause.** The temporary file did not know where the file that it replaced had come from.

**Fix.** It stands for that document, as [its heir](../heirs-in-a-mount.md).

**Cost.** A new kind of row in the spool.

**Tests.** [`renamed-and-edited-file-in-a-mount-loses-its-history`](../../tests/cases/mount/renamed-and-edited-file-in-a-mount-loses-its-history.py),
[`saves-and-renames-in-a-mount-add-up`](../../tests/cases/mount/saves-and-renames-in-a-mount-add-up.py).
