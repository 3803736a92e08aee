# serve-deletes-from-missing-directory

**Found by.** The tester of the connectors and that of crashes and full disks, both models.

**How it showed.** With its directory gone, `cranny serve` acknowledged every deletion and `revoke` said `done`. The
drive came back with all that the laptop could read. A server that was started without its drive made the directory
anew, to the same end.

**Cause.** The server took the absence of its root for the absence of an object. Only the `file://` back end guarded
against that.

**Fix.** The guard is in `Directory`, which both use. `serve` notes in the user's home each directory that it has
served, and does not make that one again.

**Cost.** After a disk is replaced, its owner makes the directory by hand. A service's user with no home has no such
note.

**Tests.** In `tests/cases`: `serve-deletes-from-missing-directory`, `serve-without-its-drive-false-done`.
