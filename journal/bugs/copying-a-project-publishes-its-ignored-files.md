# Copying a project in published its ignored files

**Found by.** A model, by reading.

**How it showed.** Beside `run`, a file was saved before the copy had brought the rule file that names it.

**Cause.** Each new file was saved after 80 ms of its own quiet.

**Fix.** When the watcher sees a folder made that the space does not have, the new files in it wait until nothing has been written there for 1 s, or for 15 s.
Renames into it do not wait.

**Cost.** A file in a new folder is saved 1 to 15 s later. A longer copy [can still leak](stalled-copy-publishes-files-before-their-rules.md).

**Tests.** The case of this name.
