# A limited upload slowed a revocation

**Found by.** A tester, a model.

**How it showed.** With `limit --up 50kB` and a film going out, `done` took about seven times as long, although the move had no limit.

**Cause.** The upload filled the memory for transfers with blobs that waited for the limit. The move had only its one place of its own.

**Fix.** A limited save keeps only four seconds' worth of blobs ready, or 4 MiB, and one more.

**Cost.** None.

**Tests.** `tests/cases/revoke/limited-upload-slows-a-revocation.py`.
