# restore-in-place-reverts-everyone

**Found by.** The tester of the client on a reporter's laptop, a model.

**How it showed.** A backup was copied over the folder with `cp -a`, the marker first. A colleague's finished story went
back to its draft on every device, and a deleted file came back.

**Cause.** folder/disk/dating.rs `read` knows a copy only by a new inode, and `cp` rewrites the file in place. So
folder/latecomers.rs `expect` notes no restore, although the age went back. The adoption has ended when the old files
come.

**Fix.** A marker of another age that changed after its dating notes a restore too, and a file that is rewritten in
place can be a latecomer.

**Cost.** For a day, an old version that its user copies back with its time is brought up to date, as after other
restores. Files that are written in place before the marker still look like edits.

**Tests.** In `tests/cases`: `restore-in-place-reverts-everyone`.
