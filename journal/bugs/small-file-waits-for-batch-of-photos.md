# A note waited for a batch of photos

**Found by.** The tester of folders, a model.

**How it showed.** On a slow link, a 17-byte note had not arrived after 40 s, behind 20 photos of 3 MB.

**Cause.** All files of up to 4 MiB shared a job, which places nothing until its last byte.

**Fix.** Where such a job would exceed 4 MiB, files of up to 1 MiB get their own, and so do up to 32 files of up to 128
KiB among those. It holds for saves too.

The case then still failed in 9 of 32 runs on a busy machine. A store's client queues a get by its limit, and the note's blob could have been of 1 MiB.
So it waited behind all 60 blobs of the photos whenever their job began first. A blob that is known to be of at most 64 KiB is now asked for with that limit.

**Cost.** Up to two more manifests for a round, and a blob that two jobs need is fetched twice. More than 32 notes still
share a job with files of up to 1 MiB.

**Tests.** The case `small-file-waits-for-batch-of-photos`.
