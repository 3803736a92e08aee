# The remains of a download that cannot finish keep out a file that fits

**Found by.** A tester, a model.

**How it showed.** An interrupted film was replaced by a cut that was too large for the disk. Its hidden 30 MB stayed, and a report of 20 MB was skipped for lack of room.

**Cause.** What had arrived was kept for as long as its document was still to come.

**Fix.** It is kept only if the rest fits. A job that is short of room clears such remains out first, so one `sync` is enough.

**Test.** [The case of this name](../../tests/cases/folder/dead-download-keeps-out-a-file-that-fits.py).

**A race in that fix.** The case failed twice in about 25 runs. By reading, two jobs cleared out at once, and one read the free room after the remains' name had gone and before their blocks were free. They now take turns.
