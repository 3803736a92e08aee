# An upload is saved over a restore of all stores

**Found by.** A tester of the core, a model.

**How it showed.** Three stores restarted from a snapshot during an upload, and each hung up on one put. `sync` exited 0, and the film's first blobs were in no store.

**Cause.** A repeated put cast doubt only on a sole store.

**Fix.** If two or more stores have had a put repeated since an upload began, it waits S and asks for every blob before it is signed. If that happens around its manifest, it does so before the save counts.
A manifest that an outage has held up now also waits S before it asks, since a cache could show what the stores had lost.

| option | why not |
|---|---|
| Ask for the latest four blobs after each repeat, as on a sole store | Each repeat would stall the upload for S. And acknowledgements from before the restore can arrive after the failure. |
| Doubt after a repeat on one store | No blob is lost with one store of several. |

**Cost.** Such a save takes S longer, and two to four small gets for each blob.

**What is left.** Stores that all go back with no request failing are not noticed by the upload. A run that puts an earlier run's manifest has seen no outage, and asks at once.

**Tests.** The case of this name, and `manifest-is-saved-over-a-restore-of-all-stores`. The wait for caches before a manifest counts has no test of its own.
