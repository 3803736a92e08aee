# restore-in-place-reverts-everyone

**Found by.** The tester of the client on a reporter's laptop, a model.

**How it showed.** A backup was copied over the folder with `cp -a`, the marker first. A colleague's finished story went
back to its draft on every device, and a deleted file came back.

**Cause.** folder/disk/dating.rs `read` knows a copy only by a new inode, and `cp` rewrites the file in place. So
folder/latecomers.rs `expect` notes no restore, although the age went back. The adoption has ended when the old files
come.

**Fix.** It is open.

**Tests.** In `tests/cases`: `restore-in-place-reverts-everyone`, which is expected to fail.
