# A disk that is unmounted in mid-upload loses a save

**Found by.** A tester of the earlier fixes, a model.

**How it showed.** The last blob of a film lands in the mount point of the sole store for content only, `sync` exits 0, and no store has a good copy once the disk is back.

**Cause.** The place is looked at only before a put, and that look stands for 4 s.

**Still open.** It needs a new look between a save's last blob and its manifest. That was not tried. The writer mends the file if it still has it, and syncs after a reader has missed it.

**Tests.** The case of this name, which is expected to fail.
