# Compaction freed versions that a mount still needed

**Found by.** The tester of the mount, a model. The tester of leads showed it for open files.

**How it showed.** A file that was renamed offline was lost for good. An open file gave I/O errors once its version had been superseded or repacked, and freed.

**Cause.** A device's view was held back only during a save.

**Fix.** `Space::rely_on` keeps whatever supersedes a version out of the view. Each open file and each draft without a body holds one. A space whose spool has
unsaved changes opens that spool with itself, and its view stands still until that has succeeded. The view is capped and not withheld, since it also carries a
device's other statements.

**Cost.** A file that stays open for longer than the history period holds back the garbage of whoever superseded it. `status` names that device.

**Tests.** [`compaction-frees-a-file-that-a-mount-has-renamed`](../../tests/cases/mount/compaction-frees-a-file-that-a-mount-has-renamed.py),
[`open-file-in-mount-fails-after-a-repack`](../../tests/cases/mount/open-file-in-mount-fails-after-a-repack.py),
[`open-file-in-mount-is-freed-under-its-program`](../../tests/cases/mount/open-file-in-mount-is-freed-under-its-program.py).
