# A mount never saved a file that stayed open and kept changing

**Found by.** The tester of the mount, a model.

**How it showed.** After 45 s no store had any of a transcript.

**Cause.** A restless file was saved only just after a close or an `fsync`.

**Fix.** It is saved every 15 s in any case, as in a folder.

**Cost.** A copy that takes longer than that is saved in parts.

**Tests.** [`mount-never-saves-a-file-that-stays-open`](../../tests/cases/mount/mount-never-saves-a-file-that-stays-open.py).
