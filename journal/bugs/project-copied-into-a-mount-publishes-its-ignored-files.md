# A project that is copied into a mount publishes its ignored files

**Found by.** A tester, a model.

**How it showed.** `cp -r` failed for the project's `.crannyignore` alone, and colleagues got the file that it names.

**Cause.** A mount refuses a rule file, and remembers nothing of that.

**Fix.** A new folder's files wait until it is filled, as in the space's folder. If a rule file is refused in a folder that was made within the hour,
what is new there is skipped, and `status` says why. The hold outlasts a restart and follows a rename. It ends once the space's folder has the rules.
Writing them there unasked would put the project's name on the disk.

**Cost.** Files in a new folder are saved up to 15 s later. One more kind of row in the spool.

**Still open.** A copy into an older folder is not held, or one refused `touch` would stop all work there. A `sync` during the copy does not wait for its rules.

**Test.** [`project-copied-into-a-mount-publishes-its-ignored-files`](../../tests/cases/project-copied-into-a-mount-publishes-its-ignored-files.py).
Expected to fail, for what is still open: [`project-copied-into-a-mounts-older-folder-publishes-its-ignored-files`](../../tests/cases/project-copied-into-a-mounts-older-folder-publishes-its-ignored-files.py) and [`sync-during-a-copy-into-a-mount-publishes-ignored-files`](../../tests/cases/sync-during-a-copy-into-a-mount-publishes-ignored-files.py).
