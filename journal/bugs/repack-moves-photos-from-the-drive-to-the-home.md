# A repack moved photos from the drive to the home

**Found by.** A tester, a model.

**How it showed.** A compaction grew the home store from 60 kB to 27 MB.

**Cause.** Each moved chunk was stored like a small file.

**Fix.** Where some stores are for content only, a chunk of a large blob goes into another large one.

**Cost.** None.

**Tests.** `tests/cases/compaction/repack-moves-photos-from-the-drive-to-the-home.py`.
