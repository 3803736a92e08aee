# On exFAT under FUSE, a save just before a rename is overwritten

**Found by.** The project's own [journal](save-during-swap-is-overwritten.md).

**How it showed.** With `strace` holding the rename up, a user's save was replaced by a colleague's version.

**Cause.** That driver refuses `RENAME_NOREPLACE`, `RENAME_EXCHANGE` and links, all of which Cranny tries. The kernel's own driver takes the first, by its source; that was not run.

**Fix.** On such a disk a download is copied to its path: an exclusive creation, and one write with `O_APPEND`, which overwrites nothing. It is read back, and must still have the name.
Otherwise a program has saved there, and both are kept. If that wrote first, the copy's bytes are cut off again. After a kill, a file that is only the start of the staged one is removed
before the folder is surveyed. A placeholder with a rename over it would not do, since an editor replaces that too.

The staged file is [marked](interrupted-download-on-exfat-asks-about-a-deletion.md) before the copy is written. Without that, a file that its user deleted after a kill came back, in 2 of 6 runs of `change-after-killed-sync-is-undone-on-exfat`.

**Cost.** Such a file is written twice and read back. Programs can see it empty or in part meanwhile, and after a kill until the next run. If a power cut leaves other bytes there, those are saved as one side of a conflict.
An editor that opens the path between the creation and the write, and writes less after it, keeps the copy's tail in its file.

**What stays.** These are still renamed, with a gap of two system calls. [A case](../../tests/cases/save-before-a-large-files-rename-is-overwritten-on-exfat.py) shows the first.

| what | why no copy was built |
|---|---|
| a file of over 32 MiB | It would lie half written for seconds, where programs may open it. |
| one of over half the free room | The copy may not fit. |
| a user's own file that moves, is put back or is set aside | A program may still write to it, and the copy would lack that. |

**Tests.** [The case of this name](../../tests/cases/save-before-a-rename-is-overwritten-on-exfat.py), and
[`kill-during-a-copy-into-place-on-exfat-saves-half-a-file`](../../tests/cases/kill-during-a-copy-into-place-on-exfat-saves-half-a-file.py).
