# Noise that was moved over documents passed a mount's brake

**Found by.** A tester, a model.

**How it showed.** Encrypted copies were saved, and then moved over 30 stories. Nothing was held.

**Cause.** Only files with unsaved bytes were judged, and only against their own last version.

**Fix.** A file is also judged against the one that it was moved over, unless that has moved elsewhere. A saved file is read from the cache. If it is not there, it counts as noise if it did not compress and the old one did.

**What stays.** Noise that is not cached passes over files that did not compress either. Fetching it would make the brake wait for the stores.

**Cost.** Moving over 20 photographs or archives that are not cached over as many texts is held.

**Tests.** [`noise-moved-over-documents-passes-a-mounts-brake`](../../tests/cases/mount/noise-moved-over-documents-passes-a-mounts-brake.py).
