# A repack or a bundle took the last room

**Found by.** A tester, a model.

**How it showed.** `compact` freed 8 MB on full stores and filled them again. A bundle that did not fit kept 6 MB. Saves of 2 MB were refused.

**Cause.** A failed repack left its blobs, and both sat out a full store like an outage.

**Fix.** Both end at a full store, and delete what they have put. A compaction that has met a full store repacks nothing.

**Cost.** Such a bundle waits for the next change of keys.

**Tests.** `tests/cases/compaction/compact-fills-the-room-that-it-freed.py`, `tests/cases/compaction/bundle-that-does-not-fit-takes-the-last-room.py`.
