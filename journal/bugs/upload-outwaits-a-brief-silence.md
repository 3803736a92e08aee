# An upload outwaited a brief silence

**Found by.** A tester, a model.

**How it showed.** A laptop's link fell silent for 5 s during an upload of 30 MB. The file stayed queued for most of a minute after that.

**Cause.** A put whose bytes may lie in buffers has 52 s. [Only small blobs were put again](lost-put-holds-a-save.md) sooner.

**Fix.** A large blob's piece is put again in the same way, after 15 s. If the first put wins after all, the link is only slow, and no large piece is repeated for 15 minutes.

**Cost.** On a thin link with no queue, one piece may be sent twice in each 15 minutes. Stores for content only and moves still wait for the time-out: on a slow drive a second put landed late, and slowed a revocation.

**Tests.** `tests/cases/folder/upload-outwaits-a-brief-silence.py`.
