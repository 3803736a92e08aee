# join-fills-bare-mount-point

**Found by.** The tester of the clients, a model.

**How it showed.** A device that was let in while its drive was away made the folder anew under the mount point, and
filled it.

**Cause.** The folder was created when it was first opened, which can be long after the command that named it.

**Fix.** Only that command creates it. A folder that is missing at its first opening is reported as paused. One that is
itself the mount point is not told from an empty folder.

**Cost.** A folder that has gone missing before its first opening must be made again by its user.

**Tests.** In `tests/cases`: `join-fills-bare-mount-point`.
