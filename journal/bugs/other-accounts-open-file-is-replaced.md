# A file that another account had open was replaced

**Found by.** The tester of the client, a model, running Cranny without privileges.

**How it showed.** In a folder that lets a group in, another account's program had its own file open for writing. A colleague's version
replaced the file. What the program wrote next was in no folder and no version, and `status` said `SAFE`.

**Cause.** The kernel grants a lease only on one's own files, and `/proc` shows only one's own programs. `Writers::have` takes "cannot tell"
for "no writer". The manual admits that only for network and FUSE mounts.

**Fix.** None yet.

**Tests.** In `tests/cases`: `other-accounts-open-file-is-replaced`.
