# A slow rebuild in a mount doubles equal files

**Found by.** A tester, a model. It came with [another fix](save-that-halts-for-long-in-a-mount-deletes-unseen-work.md).

**How it showed.** A colleague's unseen version is removed. After 5 s or a `sync`, `tar x` or a build writes the same bytes. Hers comes back beside them as a conflict copy.

**Cause.** It is brought back when the new file is made, before any byte of that is known.

**Fix.** Her version still comes back at once, but is saved only when the new file has been closed, or after 10 s. If that file has her size, it is hashed, and if it is the same, the copy is dropped.

**Cost.** One more reading of such a file. One that takes over 10 s to write, or is still open at a `sync`, is doubled as before: her version must not wait longer for the stores.

**Test.** [`slow-rebuild-in-a-mount-doubles-equal-files`](../../tests/cases/mount/slow-rebuild-in-a-mount-doubles-equal-files.py).
Expected to fail, for what is still open: [`rebuild-that-outlasts-a-sync-in-a-mount-doubles-equal-files`](../../tests/cases/mount/rebuild-that-outlasts-a-sync-in-a-mount-doubles-equal-files.py).
