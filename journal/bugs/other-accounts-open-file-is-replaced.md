# A file that another account had open was replaced

**Found by.** The tester of the client, a model, running Cranny without privileges.

**How it showed.** In a folder that lets a group in, another account's program had its own file open for writing. A colleague's version
replaced the file. What the program wrote next was in no folder and no version, and `status` said `SAFE`.

**Cause.** The kernel grants a lease only on one's own files, and `/proc` shows only one's own programs. `Writers::have` takes "cannot tell"
for "no writer". The manual admits that only for network and FUSE mounts.

**Fix.** folder/disk/unseen.rs. Such a file is still replaced, but is kept in `.cranny` until the next boot, which no program outlives. Each
look at the whole folder brings it back as `rescued.local-1` if it has been written to. Waiting instead would hold every file of another
account for ever, and setting each aside would publish a needless copy.

**Cost.** Another account's file that is replaced, deleted or evicted takes its room until the first sync after a reboot. A rescued one has
lost its name, since `.cranny` holds no titles.

**Tests.** In `tests/cases`: `other-accounts-open-file-is-replaced`.
