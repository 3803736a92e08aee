# An upload that was stopped again and again never finished

**Found by.** An earlier tester, a model.

**How it showed.** Four runs of `sync --timeout 4s` moved 328 MiB for a 96 MiB file that needs 6.3 s, and did not save
it.

**Cause.** Each attempt asked again for every blob that was put before, which some stores answer only with the whole
blob. Mending that alone left 308 MiB: the window of puts grew on the word of blobs that had set out before the queue
formed, so two thirds of the file were on their way at each stop.
With both mended it still failed now and then: a stop lost the last two seconds of progress, which was written only after
the database had closed.

**Fix.** Closing a space records its uploads' progress.
A store's word stands for ten minutes, as it does while an upload sits out an outage, if each store still has
the first and the last blob that it got. Otherwise every blob is asked for. The window grows quickly only up to what the
link was seen to carry in two seconds.

**Cost.** One blob that a store drops from the middle within those ten minutes is no longer noticed at the resumption.
On links with a long delay the window opens over more rounds. The row of an interrupted upload has a new last field, and
older rows are read.

**Tests.** The case `stopped-upload-never-finishes`, and `after_some_minutes_a_resumed_upload_asks_for_every_blob`.
