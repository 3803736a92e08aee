# Renaming a folder in a mount deleted the documents that its rules ignore

**Found by.** The tester of the mount, a model.

**How it showed.** A colleague's recording left the space and her disk.

**Cause.** A move to an ignored path was a deletion, whatever the old path was.

**Fix.** It is saved as a move if the rules cover both paths alike: by the file's own name, or by a folder of the same name. A move to the trash is still a
deletion.

**Cost.** None.

**Tests.** [`renamed-folder-in-mount-deletes-ignored-documents`](../../tests/cases/mount/renamed-folder-in-mount-deletes-ignored-documents.py).
