# full-seaweed-never-cuts-off

**Found by.** The tester of the connectors, a model.

**How it showed.** On a full SeaweedFS, a revocation never reaches `cut off`, though the store serves gets and deletes.
SeaweedFS answers a put with 500 InternalError when its disk is full (here: under its own -volume.minFreeSpace). Before
`cut off`, Cranny tries whether the store can undelete, and for that it puts an object. It excuses a failed put only
under the few codes that it knows for "full". So the revocation stays `pending`, and nothing says that the store is
full.

**Cause.** The undelete trial needs a put, and excuses it only if the store says that it is full. SeaweedFS says 500
instead.

**Fix.** It is open. Two attempts to take a 500 for a full store broke `create`. A third, which waits for five seconds
of such answers, gave no result in its one run.

**Tests.** In `tests/cases`: `full-seaweed-never-cuts-off`, which is expected to fail.
