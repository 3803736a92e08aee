# On exFAT under FUSE, a save just before a rename is overwritten

**Found by.** The project's own [journal](save-during-swap-is-overwritten.md).

**How it showed.** With `strace` holding the rename up, a user's save was replaced by a colleague's version.

**Cause.** That driver refuses `RENAME_NOREPLACE`, `RENAME_EXCHANGE` and links, all of which Cranny tries.

**A fix that failed.** A download of up to 32 MiB was copied to its path: an exclusive creation, and one write with `O_APPEND`. Programs could see it in part, larger and moved files were still renamed, and a kill left
[a part that looked like a cut](cut-after-a-killed-copy-on-exfat-is-undone.md) or [an empty file](folder-renamed-after-a-killed-copy-on-exfat-saves-an-empty-file.md). Commit eeab0ac9 has it.

**Fix.** [Nothing is downloaded to such a disk](../unsafe-disks.md).

**Tests.** [The case of this name](../../tests/cases/folder/save-before-a-rename-is-overwritten-on-exfat.py). For the same fault on other disks,
[`file-that-is-put-back-overwrites-a-save`](../../tests/cases/stores/file-that-is-put-back-overwrites-a-save.py) and [`driver-that-ignores-rename-flags-loses-a-save`](../../tests/cases/ignore-rules/driver-that-ignores-rename-flags-loses-a-save.py).
