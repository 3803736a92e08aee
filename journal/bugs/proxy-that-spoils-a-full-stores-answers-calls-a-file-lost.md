# A proxy that spoils a full store's answers has a file called lost

**Found by.** An admission in [an earlier fix](cut-blob-on-a-full-store-is-never-mended.md), shown on the real programs by a developer, a model.

**How it showed.** The only store was full, and a proxy replaced or changed large downloads. `get` said that no store held a good copy of a sound film.

**Cause.** Where no trial could be put, any bad answer counted against the store.

**Fix.** There, only an answer that looks like the start of the piece counts, since a full store does cut objects short. Any other gives an error that names both causes, and both ways on.

**Cost.** A copy that has really rotted on stores that take no put is not called lost, nor mended, until one has room.

**A cut answer.** A proxy that passes on the start of a download as if it were whole gives the very bytes of a store that has cut the blob. A repair begins only once a blob is called lost, so doubting
that answer too would bring the earlier bug back. A repair that also took doubtful blobs would end both, and was not built.
So the blob still counts as lost, the device notes that no trial was put, and `get`, `check` and `status` say "lost, or cut short on its way".
`cut-blob-on-a-full-store-is-never-mended` gives the same answers, so it now expects those words.

**Tests.** The case of this name, which failed before the fix. So did `proxy-that-cuts-a-full-stores-answers-calls-a-file-lost`, before the new words.
