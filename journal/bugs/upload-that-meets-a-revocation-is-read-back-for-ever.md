# upload-that-meets-a-revocation-is-read-back-for-ever

**How it showed.** A film of 96 MB met a revocation on a line of 4 MB/s. It stayed queued, and was downloaded again and again. Some runs of `revoke` also exited 75.

**Cause.** Such a save asks for each of its blobs. Stores serve no ranges, and the case's store spends a whole blob's time on each look. Sixteen looks were sent at once, each was raced by two copies, and one that took over 2 s
counted as not found. So its blob was fetched whole, behind all those looks. That timed out, and all began again.

`revoke` failed if it came late in the upload: in two of the five runs that began it at 20% to 95%, and in none of nineteen at 40%. Its move then shared the line with the looks. By reading, a request timed out, and `revoke` left after its 30 s for an outage.

**Fix.** A slow look is waited for if its answer could be enough. Looks at large blobs go four at a time to a store, and get no copies, from the engine or from the client's hedge. With the hedge still on, one late `revoke` of four exited 75.
Without it none of four did, and the film was saved each time. The store had then sent 3.4 to 4.7 times the film, since a save looks twice and a move reads what it has put.

**Test.** The case of this name.
