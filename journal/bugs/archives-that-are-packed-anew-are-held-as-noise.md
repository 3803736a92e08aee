# Archives that were packed anew were held as noise

**Found by.** The tester of the mount's changes, a model.

**How it showed.** More than 20 gzip files that each grew by under 4 KiB were held, in a folder and in a mount. No release had this.

**Cause.** The brake knew the ends of ZIP, PDF and PNG files, but not of gzip, which has no mark there.

**Fix.** A file that begins as gzip, and ends with a likely unpacked size of at most 64 MiB, is sound.

**Cost.** One in 64 files of noise behind a gzip header goes uncounted, and so does one whose end is spared too.

**Tests.** [`archives-that-are-packed-anew-are-held-as-noise`](../../tests/cases/folder/archives-that-are-packed-anew-are-held-as-noise.py).
