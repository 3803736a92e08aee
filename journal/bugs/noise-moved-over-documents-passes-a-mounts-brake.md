# Noise that was moved over documents passed a mount's brake

**Found by.** A tester, a model.

**How it showed.** Encrypted copies were saved, and then moved over 30 stories. Nothing was held.

**Cause.** Only files with unsaved bytes were judged, and only against their own last version.

**Fix.** A file is also judged against the one that it was moved over, unless that has moved elsewhere. A saved file is read from the cache. If it is not there, it counts as noise, since fetching it would make the brake wait for the stores.

**A wrong guess.** At first such a file counted only if it compressed worse than the old one. A second tester got noise past that over photographs, and zeros over text. It also [removed the stories that had moved aside](../../tests/cases/mount/noise-swapped-in-during-an-outage-passes-a-mounts-brake.py) once the noise had been judged. Such a file is now judged again until it is saved.

**Cost.** Moving over 20 files that are not cached over others within a minute is held, even if they are sound.

**Tests.** [`noise-moved-over-documents-passes-a-mounts-brake`](../../tests/cases/mount/noise-moved-over-documents-passes-a-mounts-brake.py), and [`uncached-noise-moved-over-photographs-passes-a-mounts-brake`](../../tests/cases/mount/uncached-noise-moved-over-photographs-passes-a-mounts-brake.py).
