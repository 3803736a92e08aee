# A moved folder took a new file for an outdated copy, and advised deleting it

**Found by.** The tester of the core under load, a model, by reading how outdated copies are told.

**How it showed.** A recording with an earlier time was put in the folder, which was then copied to another disk and attached.
It was never saved. `attach` and `sync` exited 0, and `status` said that it was "changed, moved or deleted elsewhere", and to
delete it. It was the only copy. It takes a space that has freed any version. The second release saves the file.

**Cause.** In a copied folder, `once_synced` counts every file whose time of modification is before the marker's last dating as
one that was synced. Files that are moved in, unpacked or copied from a camera keep such a time.

**Fix.** An index of the folder's own age knows which files it had, so only those count. In an older backup nothing tells the two kinds apart.
There the file is still skipped, but `sync` exits 75, and the message claims no more than is known and advises no deletion.

**Cost.** None.

**Tests.** In `tests/cases`: `moved-folder-calls-new-file-outdated`.
