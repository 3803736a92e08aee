# A slow rebuild in a mount doubles equal files

**Found by.** A tester, a model. It came with [another fix](save-that-halts-for-long-in-a-mount-deletes-unseen-work.md).

**How it shows.** A colleague's unseen version is removed. After 5 s or a `sync`, `tar x` or a build writes the same bytes. Hers comes back beside them as a conflict copy.

**Cause.** It is brought back when the new file is made, before any byte of that is known.

**Open.** No fix was tried. Waiting for the bytes would leave her version deleted while a long file is written, so the copy has to be taken away afterwards.
Undoing the other fix would lose work, and this loses none.

**Test.** [`slow-rebuild-in-a-mount-doubles-equal-files`](../../tests/cases/slow-rebuild-in-a-mount-doubles-equal-files.py).
