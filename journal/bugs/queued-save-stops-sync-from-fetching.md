# `sync` fetched nothing while the stores refused its own record

**Found by.** A tester of the core, a model.

**How it showed.** With a change queued, `sync` exited 75 and a colleague's saved file never arrived.

**Cause.** Reading the news ends by putting what is queued, and the folder gave up on either failure. A device's
first fetch also waited for all that was queued, to be sure that its statement of what it keeps was saved.

**Fix.** The pass runs as soon as the news is read, beside the puts. A first fix ran it after they had failed, which
takes 15 s for each on a store that says 503. The statement is now known by its manifest.

**Cost.** No more requests. The fetches share the link with the queued puts.

**Tests.** The case `queued-save-stops-sync-from-fetching`.
