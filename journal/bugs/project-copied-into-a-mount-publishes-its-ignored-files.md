# A project that is copied into a mount publishes its ignored files

**Found by.** A tester, a model.

**How it showed.** `cp -r` failed for the project's `.crannyignore` alone, and colleagues got the file that it names.

**Cause.** A mount refuses a rule file, and remembers nothing of that.

**Fix.** A new folder's files wait until it is filled, as in the space's folder, and `sync` waits with them. Wherever a rule file is refused,
what is new there is skipped, and `status` says why. The hold outlasts a restart and follows a rename. [It ends](../rules-in-a-mount.md#a-refused-rule-file) once rules are saved there in the space's folder.
Writing them there unasked would put the project's name on the disk.

**Cost.** Files in a new folder are saved up to 15 s later. One more kind of row in the spool.

**Tests.** [The case of this name](../../tests/cases/mount/project-copied-into-a-mount-publishes-its-ignored-files.py), [`project-copied-into-a-mounts-older-folder-publishes-its-ignored-files`](../../tests/cases/mount/project-copied-into-a-mounts-older-folder-publishes-its-ignored-files.py) and [`sync-during-a-copy-into-a-mount-publishes-ignored-files`](../../tests/cases/mount/sync-during-a-copy-into-a-mount-publishes-ignored-files.py).
