# An undo wrote plain text on a laptop that only mounts

**Found by.** A tester, a model.

**How it showed.** After `cranny undo`, the free blocks of the disk had 299,998 of a file's 300,000 lines.

**Cause.** What was to be saved again was downloaded into the staging directory as it was.

**Fix.** Each such download is sealed in pieces, under a key that is only in memory. That covers restoring and settling conflicts too.

**Not chosen.** A copy with no download works only for a version that is still live, and memory does not hold a large file.

**Cost.** Those bytes are encrypted and decrypted once more.

**Tests.** [`undo-writes-plain-text-on-a-laptop-that-only-mounts`](../../tests/cases/mount/undo-writes-plain-text-on-a-laptop-that-only-mounts.py), and `a_deleted_file_with_holes_is_restored_whole` in `crates/folder`.
